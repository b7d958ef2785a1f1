//! The API's error replies.

use axum::Json;
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use flooddrop_core::ValueError;
use flooddrop_log::{Refusal, RefusalKind};
use flooddrop_runtime::ControlStopped;
use serde::Serialize;

use crate::fleet::FleetError;

/// A message may quote the request, which can be 32 MB.
const MAX_MESSAGE_BYTES: usize = 1000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum ErrorCode {
    InvalidRequest,
    Unauthorized,
    NotFound,
    MethodNotAllowed,
    RuleLimit,
    Gone,
    PreconditionFailed,
    TooLarge,
    Overloaded,
    Unavailable,
}

impl ErrorCode {
    pub(super) const fn get_status(self) -> StatusCode {
        match self {
            Self::InvalidRequest => StatusCode::BAD_REQUEST,
            Self::Unauthorized => StatusCode::UNAUTHORIZED,
            Self::NotFound => StatusCode::NOT_FOUND,
            Self::MethodNotAllowed => StatusCode::METHOD_NOT_ALLOWED,
            Self::RuleLimit => StatusCode::CONFLICT,
            Self::Gone => StatusCode::GONE,
            Self::PreconditionFailed => StatusCode::PRECONDITION_FAILED,
            Self::TooLarge => StatusCode::PAYLOAD_TOO_LARGE,
            Self::Overloaded => StatusCode::TOO_MANY_REQUESTS,
            Self::Unavailable => StatusCode::SERVICE_UNAVAILABLE,
        }
    }

    pub(super) fn with_message(self, message: impl std::fmt::Display) -> ApiError {
        let mut message = message.to_string();
        message.truncate(message.floor_char_boundary(MAX_MESSAGE_BYTES));
        ApiError {
            code: self,
            message,
        }
    }
}

#[derive(Debug, Serialize)]
pub(super) struct ApiError {
    #[serde(rename = "error")]
    pub(super) code: ErrorCode,
    message: String,
}

pub(super) type ApiResult<T = Response> = Result<T, ApiError>;

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        let header = match self.code {
            ErrorCode::Unauthorized => Some([(header::WWW_AUTHENTICATE, "Bearer")]),
            ErrorCode::Overloaded => Some([(header::RETRY_AFTER, "1")]),
            _ => None,
        };
        (self.code.get_status(), header, Json(&self)).into_response()
    }
}

impl From<Refusal> for ApiError {
    fn from(refusal: Refusal) -> Self {
        let code = match refusal.kind {
            RefusalKind::Invalid | RefusalKind::IdempotencyConflict | RefusalKind::Suppressed => {
                ErrorCode::InvalidRequest
            }
            RefusalKind::Unauthorized => ErrorCode::Unauthorized,
            RefusalKind::NotFound => ErrorCode::NotFound,
            RefusalKind::RuleLimit => ErrorCode::RuleLimit,
            RefusalKind::PreconditionFailed => ErrorCode::PreconditionFailed,
            RefusalKind::Overloaded => ErrorCode::Overloaded,
            RefusalKind::Stale | RefusalKind::Unavailable => ErrorCode::Unavailable,
        };
        code.with_message(refusal)
    }
}

impl From<ValueError> for ApiError {
    fn from(error: ValueError) -> Self {
        ErrorCode::InvalidRequest.with_message(error)
    }
}

impl From<ControlStopped> for ApiError {
    fn from(error: ControlStopped) -> Self {
        ErrorCode::Unavailable.with_message(error)
    }
}

impl From<FleetError> for ApiError {
    fn from(error: FleetError) -> Self {
        match error {
            FleetError::SeveralSites(..) => ErrorCode::InvalidRequest.with_message(error),
            FleetError::UnknownName { .. } => ErrorCode::NotFound.with_message(error),
            _ => ErrorCode::Unavailable.with_message(error),
        }
    }
}
