//! The token of an invitation: a secret, and the certificates by which a host recognizes the fleet.

use std::fmt::Write;
use std::str::FromStr;

use base64::Engine;
use base64::engine::general_purpose::{STANDARD, URL_SAFE_NO_PAD};

const PREFIX: &str = "flooddrop-invitation-1";
const SEPARATOR: char = '.';
/// RFC 7468 requires lines of this length.
const PEM_LINE_LENGTH: usize = 64;

/// An invitation's token. The key that signs an application follows from all of its text, so a
/// token with any character changed is no invitation.
pub struct InvitationToken {
    text: String,
    authority_pem: String,
}

/// The text is no token of an invitation.
#[derive(Debug, thiserror::Error)]
#[error("expected the whole token that `flooddrop host invite` prints, which starts with {PREFIX}")]
pub struct MalformedToken;

impl InvitationToken {
    /// Returns the text of a token with `secret`, for a fleet with the DER certificates `authorities`.
    pub fn format_text(secret: &str, authorities: &[Vec<u8>]) -> String {
        let mut text = format!("{PREFIX}{SEPARATOR}{secret}");
        for certificate in authorities {
            text.push(SEPARATOR);
            URL_SAFE_NO_PAD.encode_string(certificate, &mut text);
        }
        text
    }

    /// Returns the whole token.
    pub fn as_str(&self) -> &str {
        &self.text
    }

    /// Returns the certificates of the fleet's authorities.
    pub fn authority_pem(&self) -> &str {
        &self.authority_pem
    }
}

impl FromStr for InvitationToken {
    type Err = MalformedToken;

    fn from_str(text: &str) -> Result<Self, MalformedToken> {
        let parts: Vec<_> = text.split(SEPARATOR).collect();
        let [PREFIX, _secret, authorities @ ..] = &parts[..] else {
            return Err(MalformedToken);
        };
        let mut authority_pem = String::new();
        for authority in authorities {
            let der = URL_SAFE_NO_PAD
                .decode(authority)
                .map_err(|_| MalformedToken)?;
            authority_pem += "-----BEGIN CERTIFICATE-----\n";
            for line in der.chunks(PEM_LINE_LENGTH / 4 * 3) {
                writeln!(authority_pem, "{}", STANDARD.encode(line)).map_err(|_| MalformedToken)?;
            }
            authority_pem += "-----END CERTIFICATE-----\n";
        }
        let text = text.to_owned();
        (!authorities.is_empty())
            .then_some(Self {
                text,
                authority_pem,
            })
            .ok_or(MalformedToken)
    }
}
