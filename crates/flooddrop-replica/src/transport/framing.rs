//! Messages of any size on a connection whose frames are limited.
//!
//! A message is cut into frames of [`CHUNK_BYTES`]. A shorter frame, which may be empty, ends it.
//! The connection's ALPN name carries the format version.

use std::io;
use std::pin::pin;

use anyhow::ensure;
use flooddrop_net::{FrameReceiver, FrameSender};
use futures_util::{Stream, StreamExt};
use serde::de::DeserializeOwned;

const CHUNK_BYTES: usize = 1 << 20;
/// Far above the snapshot of a million rules.
const MAX_MESSAGE_BYTES: usize = 2 << 30;
const MAX_MESSAGES_PER_FLUSH: usize = 256;

/// Sends encoded `messages` until they end. Messages that are ready together share a flush.
pub(super) async fn send_messages(
    mut sender: FrameSender,
    messages: impl Stream<Item = Vec<u8>>,
) -> io::Result<()> {
    let mut batches = pin!(messages.ready_chunks(MAX_MESSAGES_PER_FLUSH));
    while let Some(batch) = batches.next().await {
        for message in batch {
            let (chunks, remainder) = message.as_chunks::<CHUNK_BYTES>();
            for chunk in chunks {
                sender.feed(chunk).await?;
            }
            sender.feed(remainder).await?;
        }
        sender.flush().await?;
    }
    Ok(())
}

/// Receives and decodes one message. Not cancel-safe.
pub(super) async fn receive_message<T: DeserializeOwned>(
    receiver: &mut FrameReceiver,
) -> anyhow::Result<T> {
    let mut message = Vec::new();
    loop {
        let frame = receiver.receive().await?;
        message.extend_from_slice(&frame);
        if frame.len() != CHUNK_BYTES {
            return Ok(postcard::from_bytes_exact(&message)?);
        }
        ensure!(
            message.len() < MAX_MESSAGE_BYTES,
            "a message exceeds {MAX_MESSAGE_BYTES} bytes"
        );
    }
}
