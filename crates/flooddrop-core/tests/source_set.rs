//! Address sets, compared with a scan of their entries.

use flooddrop_core::source_set::SourceSet;
use flooddrop_core::{AddressRange, Family};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

fn generate_range(random: &mut SmallRng, base: u128, spread: u32) -> AddressRange {
    let family = [Family::V4, Family::V6][random.random_range(0..2)];
    let first = base ^ random.random::<u128>() >> spread;
    let size = (random.random::<u128>() >> spread).unbounded_shr(random.random_range(10..80));
    let [first, last] = match random.random_range(0..300) {
        0 => [0, size],
        1 => [!size, u128::MAX],
        _ => [first, first.saturating_add(size)],
    };
    AddressRange::new(family, first, last).unwrap()
}

#[test]
fn set_has_exactly_the_addresses_of_its_entries() {
    for seed in 0..60 {
        let mut random = SmallRng::seed_from_u64(seed);
        let (base, spread) = (random.random(), [0, 16, 60, 110][random.random_range(0..4)]);
        let count = [0, 1, 15, 16, 17, 260, 4200][random.random_range(0..7)];
        let entries: Vec<_> = (0..count)
            .map(|_| generate_range(&mut random, base, spread))
            .collect();
        let original = SourceSet::from_ranges(entries.clone());
        assert!(original.chunks().iter().all(|chunk| chunk.len() <= 8 << 10));
        let set: SourceSet = postcard::from_bytes(&postcard::to_vec(&original).unwrap()).unwrap();
        assert_eq!(set, SourceSet::from_ranges(set.iter_ranges().collect()));
        assert_eq!(set.count_ranges(), set.iter_ranges().count());
        for range in entries
            .iter()
            .take(400)
            .chain([&generate_range(&mut random, base, spread)])
        {
            let (family, [first, last]) = (range.family(), range.bounds());
            let step = 1 << (128 - family.bit_count());
            for bits in [
                first.wrapping_sub(step),
                first,
                last,
                last.wrapping_add(step),
            ] {
                let expected = (entries.iter()).any(|it| {
                    it.family() == family && (it.bounds()[0]..=it.bounds()[1]).contains(&bits)
                });
                assert_eq!(
                    set.contains(family, bits),
                    expected,
                    "seed {seed}: {bits:x}"
                );
            }
        }
    }
}

#[test]
fn adjacent_entries_are_joined_and_judged_together() {
    for (entries, expected, is_broad) in [
        (
            "10.0.0.0/9 10.128.0.0/9 10.1.1.1 ::1",
            "10.0.0.0/8 ::1",
            false,
        ),
        ("10.0.0.0/8 11.0.0.0", "10.0.0.0-11.0.0.0", true),
        ("::/0 0.0.0.0/1 128.0.0.0/1", "0.0.0.0/0 ::/0", true),
    ] {
        let set = SourceSet::from_ranges(
            entries
                .split(' ')
                .map(|text| text.parse().unwrap())
                .collect(),
        );
        let ranges: Vec<_> = set.iter_ranges().map(|range| range.to_string()).collect();
        assert_eq!(
            (ranges.join(" "), set.is_broad()),
            (expected.to_owned(), is_broad)
        );
    }
}

#[test]
fn malformed_chunks_cause_no_panic() {
    let mut random = SmallRng::seed_from_u64(1);
    let entries = (0..200)
        .map(|_| generate_range(&mut random, 0, 0))
        .collect();
    let valid = SourceSet::from_ranges(entries);
    for _ in 0..500 {
        let mut chunks = valid.chunks().to_vec();
        let mut bytes = chunks[random.random_range(0..2)].to_vec();
        let index = random.random_range(0..bytes.len());
        bytes[index] = random.random();
        chunks.insert(random.random_range(0..3), bytes.into());
        let set = SourceSet::from_chunks(chunks);
        for family in [Family::V4, Family::V6] {
            set.contains(family, random.random());
            set.contains(family, u128::MAX);
        }
    }
}
