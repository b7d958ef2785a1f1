//! The two encodings of a score. A decoded score keeps its encoding, so a combiner forwards it unchanged.
//!
//! | encoding | feature level | bytes |
//! | --- | --- | --- |
//! | Positional | Up to 3 | The strengths of tags 0 to 25. That of tag 24 is 100 for a veto |
//! | Tagged | From 4 | 255, whether there is a veto, and a list of each nonzero signal's tag and strength |

use std::fmt;

use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{Score, Veto};

/// No strength has this value, so it cannot begin a positional score.
const TAGGED_MARKER: u8 = u8::MAX;
const POSITIONAL_LENGTH: usize = 26;
const POSITIONAL_VETO_INDEX: usize = 24;

impl Serialize for Score {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        // Every server derives the other veto from the counts.
        let has_veto = self.veto == Some(Veto::NoBaseline);
        if self.is_tagged {
            let signals = (0_u8..).zip(self.strengths);
            let signals: Vec<_> = signals.filter(|(_, strength)| *strength > 0).collect();
            return (TAGGED_MARKER, has_veto, signals).serialize(serializer);
        }
        let mut strengths: [u8; POSITIONAL_LENGTH] = std::array::from_fn(|tag| self.strengths[tag]);
        strengths[POSITIONAL_VETO_INDEX] = 100 * u8::from(has_veto);
        strengths.serialize(serializer)
    }
}

struct ScoreVisitor;

fn read_element<'de, T: Deserialize<'de>, A: SeqAccess<'de>>(
    elements: &mut A,
) -> Result<T, A::Error> {
    (elements.next_element()?).ok_or_else(|| Error::custom("the score is truncated"))
}

impl<'de> Visitor<'de> for ScoreVisitor {
    type Value = Score;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("a positional or tagged score")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut elements: A) -> Result<Score, A::Error> {
        let first_byte: u8 = read_element(&mut elements)?;
        let mut score = Score {
            is_tagged: first_byte == TAGGED_MARKER,
            ..Score::default()
        };
        let has_veto = if score.is_tagged {
            let has_veto = read_element(&mut elements)?;
            for (tag, strength) in read_element::<Vec<(u8, u8)>, _>(&mut elements)? {
                if let Some(entry) = score.strengths.get_mut(usize::from(tag)) {
                    *entry = strength;
                }
            }
            has_veto
        } else {
            score.strengths[0] = first_byte;
            for strength in &mut score.strengths[1..POSITIONAL_LENGTH] {
                *strength = read_element(&mut elements)?;
            }
            std::mem::take(&mut score.strengths[POSITIONAL_VETO_INDEX]) > 0
        };
        score.veto = has_veto.then_some(Veto::NoBaseline);
        Ok(score)
    }
}

impl<'de> Deserialize<'de> for Score {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(POSITIONAL_LENGTH, ScoreVisitor)
    }
}

#[cfg(test)]
mod tests {
    use super::super::Signal;
    use super::*;

    fn encode_score(score: &Score) -> Vec<u8> {
        let mut bytes = Vec::new();
        postcard::to_extend(score, &mut bytes).unwrap();
        bytes
    }

    #[test]
    fn both_encodings_are_stable() {
        let mut score = Score {
            veto: Some(Veto::NoBaseline),
            ..Score::default()
        };
        score.set_strength(Signal::NoConnection, 100);
        score.set_strength(Signal::MixChange, 40);
        score.set_strength(Signal::SmallSample, 7);
        let positional = [&[100][..], &[0; 22], &[40, 100, 7]].concat();
        let tagged = vec![255, 1, 3, 0, 100, 23, 40, 25, 7];
        for (is_tagged, expected) in [(false, positional), (true, tagged)] {
            score.is_tagged = is_tagged;
            assert_eq!(encode_score(&score), expected);
            assert_eq!(postcard::from_bytes(&expected), Ok(score));
            assert!(postcard::from_bytes::<Score>(&expected[..expected.len() - 1]).is_err());
        }
    }

    #[test]
    fn unknown_signal_is_forwarded_and_has_no_points() {
        let bytes = [255, 0, 2, 3, 100, 40, 100];
        let score: Score = postcard::from_bytes(&bytes).unwrap();
        assert_eq!(score.sum_centipoints(), 1600);
        assert_eq!(encode_score(&score), bytes);
        let score: Score = postcard::from_bytes(&[255, 0, 2, 3, 100, 200, 100]).unwrap();
        assert_eq!(score.sum_centipoints(), 1600);
    }

    #[test]
    fn every_signal_has_a_slot() {
        let tags = Signal::ALL.iter().map(|signal| *signal as usize);
        assert!(
            tags.clone()
                .all(|tag| tag < Score::default().strengths.len())
        );
        assert!(tags.clone().all(|tag| tag != POSITIONAL_VETO_INDEX));
    }
}
