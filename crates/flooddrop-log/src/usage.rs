//! The bound on a class of unanswered requests.

use crate::request::Priority;
use crate::{Refusal, RefusalKind};

const MAX_PENDING_BYTES: usize = 32 << 20;
/// The longest list's parts, with their headers. The leader holds only the send window.
const MAX_PENDING_LIST_BYTES: usize = 48 << 20;

#[derive(Default)]
pub(crate) struct Usage {
    request_count: usize,
    byte_count: usize,
}

impl Usage {
    /// Counts a request at the node called `location`, or refuses it as overload.
    pub(crate) fn add_request(
        &mut self,
        location: &str,
        byte_count: usize,
        priority: Priority,
    ) -> Result<(), Refusal> {
        let max_request_count = match priority {
            Priority::Urgent => 131_072,
            Priority::Automatic => 8192,
            Priority::Routine | Priority::Upload => 32_768,
        };
        let max_bytes = match priority {
            Priority::Upload => MAX_PENDING_LIST_BYTES,
            _ => MAX_PENDING_BYTES,
        };
        if self.request_count >= max_request_count || self.byte_count + byte_count > max_bytes {
            return Err(RefusalKind::Overloaded.with_message(format!(
                "{location} is overloaded: {} requests of this priority ({} bytes) are pending; retry later",
                self.request_count, self.byte_count
            )));
        }
        self.request_count += 1;
        self.byte_count += byte_count;
        Ok(())
    }

    pub(crate) const fn request_count(&self) -> usize {
        self.request_count
    }

    pub(crate) const fn remove_request(&mut self, byte_count: usize) {
        self.request_count -= 1;
        self.byte_count -= byte_count;
    }
}
