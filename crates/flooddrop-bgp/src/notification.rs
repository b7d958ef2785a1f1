//! The NOTIFICATION message, which ends a session (RFC 4271, sections 4.5 and 6).

use std::fmt;

/// An error code and its subcode.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct ErrorCode(pub(crate) u8, pub(crate) u8);

impl ErrorCode {
    pub(crate) const NOT_SYNCHRONIZED: Self = Self(1, 1);
    pub(crate) const BAD_MESSAGE_LENGTH: Self = Self(1, 2);
    pub(crate) const BAD_MESSAGE_TYPE: Self = Self(1, 3);
    pub(crate) const MALFORMED_OPEN: Self = Self(2, 0);
    pub(crate) const UNSUPPORTED_VERSION: Self = Self(2, 1);
    pub(crate) const BAD_PEER_AS: Self = Self(2, 2);
    pub(crate) const BAD_IDENTIFIER: Self = Self(2, 3);
    pub(crate) const UNSUPPORTED_PARAMETER: Self = Self(2, 4);
    pub(crate) const UNACCEPTABLE_HOLD_TIME: Self = Self(2, 6);
    pub(crate) const HOLD_TIMER_EXPIRED: Self = Self(4, 0);
    // RFC 6608.
    pub(crate) const UNEXPECTED_IN_OPEN_SENT: Self = Self(5, 1);
    pub(crate) const UNEXPECTED_IN_OPEN_CONFIRM: Self = Self(5, 2);
    pub(crate) const UNEXPECTED_IN_ESTABLISHED: Self = Self(5, 3);
    // RFC 4486.
    pub(crate) const ADMINISTRATIVE_SHUTDOWN: Self = Self(6, 2);
    // RFC 9687.
    pub(crate) const SEND_HOLD_TIMER_EXPIRED: Self = Self(8, 0);

    pub(crate) const fn is_update_error(self) -> bool {
        self.0 == 3
    }

    const fn get_name(self) -> &'static str {
        match self {
            Self::NOT_SYNCHRONIZED => "connection not synchronized",
            Self::BAD_MESSAGE_LENGTH => "bad message length",
            Self::BAD_MESSAGE_TYPE => "bad message type",
            Self(1, _) => "message header error",
            Self::UNSUPPORTED_VERSION => "unsupported version",
            Self::BAD_PEER_AS => "bad peer AS",
            Self::BAD_IDENTIFIER => "bad BGP identifier",
            Self::UNSUPPORTED_PARAMETER => "unsupported optional parameter",
            Self::UNACCEPTABLE_HOLD_TIME => "unacceptable hold time",
            Self(2, 7) => "unsupported capability",
            Self(2, _) => "OPEN message error",
            Self(3, _) => "UPDATE message error",
            Self(4, _) => "hold timer expired",
            Self(5, _) => "unexpected message",
            Self(6, 1) => "maximum number of prefixes reached",
            Self::ADMINISTRATIVE_SHUTDOWN => "administrative shutdown",
            Self(6, 3) => "peer de-configured",
            Self(6, 4) => "administrative reset",
            Self(6, 5) => "connection rejected",
            Self(6, 6) => "configuration change",
            Self(6, 7) => "connection collision",
            Self(6, _) => "cease",
            Self(8, _) => "send hold timer expired",
            _ => "unknown error",
        }
    }
}

impl fmt::Display for ErrorCode {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "{} (code {}, subcode {})",
            self.get_name(),
            self.0,
            self.1
        )
    }
}

/// A reason to end the session, and the NOTIFICATION that tells the router.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct ProtocolError {
    pub(crate) code: ErrorCode,
    /// The data field that RFC 4271, section 6 requires for `code`.
    pub(crate) data: Vec<u8>,
    /// The cause, for the operator.
    pub(crate) description: String,
}

impl ProtocolError {
    pub(crate) fn new(code: ErrorCode, description: impl Into<String>) -> Self {
        Self {
            code,
            data: Vec::new(),
            description: description.into(),
        }
    }

    pub(crate) fn with_data(self, data: &[u8]) -> Self {
        Self {
            data: data.to_vec(),
            ..self
        }
    }
}
