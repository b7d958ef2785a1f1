//! The on-disk container of every agent file: a versioned header, then checksummed records.
//!
//! ```text
//! header: "FLOODDRP" | format version (u32 LE)
//! record: payload length (u32 LE) | checksum (u32 LE) | payload
//! ```
//!
//! Each CRC-32 is seeded with the previous one, so a missing, repeated or reordered record
//! invalidates all that follow it. Readers keep the valid prefix.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;

use bytes::{Buf, Bytes};

const MAGIC: &[u8; 8] = b"FLOODDRP";
const FORMAT_VERSION: u32 = 1;
/// Nonzero, so that a block of zeros is not a valid empty record.
const INITIAL_CHECKSUM: u32 = 0x464c_4f44;

/// Why a file could not be read to its end.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum Corruption {
    #[error("offset 0: the file header is missing")]
    Header,
    #[error("offset 8: format version {0} is not supported (expected {FORMAT_VERSION})")]
    Version(u32),
    #[error("offset {0}: the record is truncated or its checksum does not match")]
    Record(usize),
}

/// The valid prefix of a file.
#[derive(Debug, Default)]
pub struct Contents {
    /// The payloads, in the order in which they were written.
    pub records: Vec<Bytes>,
    pub(crate) corruption: Option<Corruption>,
}

impl Contents {
    /// Returns whether the file goes on after `records`, with bytes that are not a valid record.
    pub const fn is_corrupt(&self) -> bool {
        self.corruption.is_some()
    }
}

fn chain_checksum(previous_checksum: u32, length: u32, payload: &[u8]) -> u32 {
    let mut hasher = crc32fast::Hasher::new_with_initial(previous_checksum);
    hasher.update(&length.to_le_bytes());
    hasher.update(payload);
    hasher.finalize()
}

/// The content of a record, which need not be in memory at once.
pub trait Payload {
    /// Writes the content to `output`. Every call writes the same bytes.
    fn write_to(&self, output: &mut dyn Write) -> io::Result<()>;
}

impl<T: AsRef<[u8]> + ?Sized> Payload for T {
    fn write_to(&self, output: &mut dyn Write) -> io::Result<()> {
        output.write_all(self.as_ref())
    }
}

/// Computes the length and the checksum of what is written to it.
#[derive(Default)]
struct ChecksumSink {
    hasher: crc32fast::Hasher,
    byte_count: usize,
}

impl Write for ChecksumSink {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.hasher.update(bytes);
        self.byte_count += bytes.len();
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Writes the container format to `W`.
pub struct RecordWriter<W> {
    output: W,
    checksum: u32,
    byte_count: u64,
}

impl<W: Write> RecordWriter<W> {
    /// Writes the file header to `output`.
    pub(crate) fn new(mut output: W) -> io::Result<Self> {
        output.write_all(MAGIC)?;
        output.write_all(&FORMAT_VERSION.to_le_bytes())?;
        Ok(Self {
            output,
            checksum: INITIAL_CHECKSUM,
            byte_count: 12,
        })
    }

    /// Appends one record. After an error the writer must be discarded.
    pub fn append_record(&mut self, payload: &(impl Payload + ?Sized)) -> io::Result<()> {
        let mut sink = ChecksumSink::default();
        payload.write_to(&mut sink)?;
        let length = u32::try_from(sink.byte_count).map_err(io::Error::other)?;
        let mut hasher =
            crc32fast::Hasher::new_with_initial(chain_checksum(self.checksum, length, &[]));
        hasher.combine(&sink.hasher);
        self.checksum = hasher.finalize();
        self.output.write_all(&length.to_le_bytes())?;
        self.output.write_all(&self.checksum.to_le_bytes())?;
        payload.write_to(&mut self.output)?;
        self.byte_count += 8 + u64::from(length);
        Ok(())
    }

    /// Writes the buffered records.
    pub fn flush(&mut self) -> io::Result<()> {
        self.output.flush()
    }

    /// Returns the size of everything written, the header included.
    pub fn byte_count(&self) -> u64 {
        self.byte_count
    }
}

/// A buffered record file, open for appending.
pub type RecordFile = RecordWriter<io::BufWriter<File>>;

impl RecordFile {
    /// Flushes the written records, and the file's length, to the disk.
    pub(super) fn sync_data(&self) -> io::Result<()> {
        self.output.get_ref().sync_data()
    }
}

pub(super) fn create_parent_directory(path: &Path) -> io::Result<()> {
    path.parent().map_or(Ok(()), fs::create_dir_all)
}

/// Creates or truncates the file at `path`, and creates its directory if that is missing.
pub fn create_file(path: &Path) -> io::Result<RecordFile> {
    create_parent_directory(path)?;
    RecordWriter::new(io::BufWriter::new(File::create(path)?))
}

/// Flushes the file or directory at `path` to its disk.
pub fn sync_path(path: &Path) -> io::Result<()> {
    File::open(path)?.sync_all()
}

/// Atomically replaces the file at `path` with one whose only record is `payload`. With
/// [`sync_path`] as `sync`, a power loss leaves the old or the new file, and after success the new.
pub fn replace_file(
    path: &Path,
    payload: &(impl Payload + ?Sized),
    mut sync: impl FnMut(&Path) -> io::Result<()>,
) -> io::Result<RecordFile> {
    let temporary_path = path.with_extension("new");
    let result = create_file(&temporary_path).and_then(|mut file| {
        file.append_record(payload)?;
        file.flush()?;
        sync(&temporary_path)?;
        fs::rename(&temporary_path, path)?;
        path.parent().map_or(Ok(()), sync)?;
        Ok(file)
    });
    if result.is_err() {
        // On a full disk the partial file would hold the space that the next attempt needs.
        let _ = fs::remove_file(&temporary_path);
    }
    result
}

/// Reads the valid prefix of the file at `path`. A missing file has no records.
pub fn read_file(path: &Path) -> io::Result<Contents> {
    match fs::read(path) {
        Ok(data) => Ok(decode_records(data.into())),
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Contents::default()),
        Err(error) => Err(error),
    }
}

fn decode_records(mut data: Bytes) -> Contents {
    let file_length = data.len();
    let mut contents = Contents {
        records: Vec::new(),
        corruption: decode_header(&mut data).err(),
    };
    let mut checksum = INITIAL_CHECKSUM;
    while contents.corruption.is_none() && !data.is_empty() {
        let offset = file_length - data.len();
        match decode_record(&mut data, &mut checksum) {
            Some(payload) => contents.records.push(payload),
            None => contents.corruption = Some(Corruption::Record(offset)),
        }
    }
    contents
}

fn decode_header(data: &mut Bytes) -> Result<(), Corruption> {
    if !data.starts_with(MAGIC) {
        return Err(Corruption::Header);
    }
    data.advance(MAGIC.len());
    match data.try_get_u32_le() {
        Ok(FORMAT_VERSION) => Ok(()),
        Ok(version) => Err(Corruption::Version(version)),
        Err(_) => Err(Corruption::Header),
    }
}

fn decode_record(data: &mut Bytes, checksum: &mut u32) -> Option<Bytes> {
    let length = data.try_get_u32_le().ok()?;
    let stored_checksum = data.try_get_u32_le().ok()?;
    *checksum = chain_checksum(*checksum, length, data.get(..length as usize)?);
    (*checksum == stored_checksum).then(|| data.split_to(length as usize))
}

/// Returns the valid prefix of the record file at `path`, and logs why it ends early.
pub fn read_valid_records(path: &Path) -> Vec<Bytes> {
    let contents = read_file(path).unwrap_or_else(|error| {
        tracing::warn!(path = %path.display(), %error, "ignoring an unreadable file");
        Contents::default()
    });
    if let Some(error) = contents.corruption {
        tracing::warn!(path = %path.display(), %error, "ignoring the rest of a corrupt file");
    }
    contents.records
}

#[cfg(test)]
mod tests {
    use super::*;

    const PAYLOADS: [&[u8]; 4] = [b"first", b"", b"third", b"third"];

    fn encode_payloads() -> Vec<u8> {
        let mut data = Vec::new();
        let mut writer = RecordWriter::new(&mut data).unwrap();
        for payload in PAYLOADS {
            writer.append_record(payload).unwrap();
        }
        assert_eq!(writer.byte_count(), data.len() as u64);
        data
    }

    fn assert_proper_prefix(contents: &Contents) {
        assert!(contents.records.len() < PAYLOADS.len());
        assert_eq!(contents.records, PAYLOADS[..contents.records.len()]);
    }

    #[test]
    fn records_round_trip() {
        let contents = decode_records(encode_payloads().into());
        assert_eq!(contents.records, PAYLOADS);
        assert_eq!(contents.corruption, None);
    }

    #[test]
    fn replacement_syncs_the_content_before_the_rename_and_the_directory_after_it() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("file");
        replace_file(&path, b"old", sync_path).unwrap();
        let read_payload = |path: &Path| read_file(path).ok()?.records.pop();
        let mut syncs = Vec::new();
        let record_sync = |synced_path: &Path| {
            syncs.push((
                synced_path == directory.path(),
                read_payload(synced_path),
                read_payload(&path),
            ));
            Ok(())
        };
        replace_file(&path, b"new", record_sync).unwrap();
        let (old, new) = (Some(Bytes::from("old")), Some(Bytes::from("new")));
        assert_eq!(syncs, [(false, new.clone(), old), (true, None, new)]);
    }

    #[test]
    fn every_truncation_yields_a_prefix() {
        let data = Bytes::from(encode_payloads());
        for length in 0..data.len() {
            assert_proper_prefix(&decode_records(data.slice(..length)));
        }
    }

    #[test]
    fn every_bit_flip_is_detected() {
        for bit_index in 0..encode_payloads().len() * 8 {
            let mut data = encode_payloads();
            data[bit_index / 8] ^= 1 << (bit_index % 8);
            let contents = decode_records(data.into());
            assert_proper_prefix(&contents);
            assert!(contents.corruption.is_some());
        }
    }

    #[test]
    fn removed_record_invalidates_its_successors() {
        let mut data = encode_payloads();
        data.drain(25..33);
        let contents = decode_records(data.into());
        assert_eq!(contents.records, PAYLOADS[..1]);
        assert_eq!(contents.corruption, Some(Corruption::Record(25)));
    }

    #[test]
    fn zero_filled_tail_adds_no_record() {
        let mut data = encode_payloads();
        data.extend([0; 64]);
        assert_eq!(decode_records(data.into()).records, PAYLOADS);
    }
}
