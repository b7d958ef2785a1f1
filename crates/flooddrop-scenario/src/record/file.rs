//! Record files: a header, then postcard-encoded pairs of a Unix time and a record.

use std::fs::{self, File};
use std::io::{BufWriter, Write};
use std::marker::PhantomData;
use std::path::{Path, PathBuf};

use anyhow::{Context, bail};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::Timed;

/// The last digit is the format version.
const HEADER: &[u8] = b"flooddrop records 2\n";
const MAX_VARINT_BYTES: usize = 10;

/// Writes a new record file.
pub struct RecordWriter<T> {
    path: PathBuf,
    file: BufWriter<File>,
    payload: Vec<u8>,
    record_type: PhantomData<fn(T)>,
}

impl<T: Serialize> RecordWriter<T> {
    pub fn create(path: PathBuf) -> anyhow::Result<Self> {
        let file =
            File::create_new(&path).and_then(|mut file| file.write_all(HEADER).map(|()| file));
        let file = file.with_context(|| format!("cannot create {}", path.display()))?;
        Ok(Self {
            path,
            file: BufWriter::new(file),
            payload: Vec::new(),
            record_type: PhantomData,
        })
    }

    /// Buffers a record. Its length comes first, so that a reader detects a truncated one.
    pub fn append_record(&mut self, unix_s: f64, record: &T) -> anyhow::Result<()> {
        self.payload.clear();
        postcard::to_extend(&(unix_s, record), &mut self.payload)?;
        let mut length_buffer = [0; MAX_VARINT_BYTES];
        let length = postcard::to_slice(&self.payload.len(), &mut length_buffer)?;
        let result = self
            .file
            .write_all(length)
            .and_then(|()| self.file.write_all(&self.payload));
        self.add_error_context(result)
    }

    pub fn flush_records(&mut self) -> anyhow::Result<()> {
        let result = self.file.flush();
        self.add_error_context(result)
    }

    fn add_error_context(&self, result: std::io::Result<()>) -> anyhow::Result<()> {
        result.with_context(|| format!("cannot write {}", self.path.display()))
    }
}

/// Reads a record file, with times relative to `start_unix_s`. A truncated last record, which a
/// killed writer leaves, is ignored.
pub fn read_records<T: DeserializeOwned>(
    path: &Path,
    start_unix_s: f64,
) -> anyhow::Result<Vec<Timed<T>>> {
    let read = || decode_records(&fs::read(path)?, start_unix_s);
    read().with_context(|| format!("cannot read {}", path.display()))
}

fn decode_records<T: DeserializeOwned>(
    content: &[u8],
    start_unix_s: f64,
) -> anyhow::Result<Vec<Timed<T>>> {
    let mut remainder = match content.strip_prefix(HEADER) {
        Some(remainder) => remainder,
        None if HEADER.starts_with(content) => &[],
        None => bail!("not a record file of this release"),
    };
    let mut records = Vec::new();
    while let Ok((length, after_length)) = postcard::take_from_bytes::<usize>(remainder)
        && let Some((payload, after_payload)) = after_length.split_at_checked(length)
    {
        let (unix_s, record): Timed<T> = postcard::from_bytes(payload).with_context(|| {
            format!(
                "invalid record at offset {}",
                content.len() - remainder.len()
            )
        })?;
        records.push((unix_s - start_unix_s, record));
        remainder = after_payload;
    }
    Ok(records)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::record::{AgentRecord, HostRecord};

    fn encode_example_records() -> Vec<u8> {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("host.records");
        let mut writer = RecordWriter::create(path.clone()).unwrap();
        writer
            .append_record(101.0, &HostRecord::FaultEnd { fault_index: 3 })
            .unwrap();
        writer.append_record(102.5, &HostRecord::End).unwrap();
        writer.flush_records().unwrap();
        fs::read(path).unwrap()
    }

    #[test]
    fn records_of_the_third_release_open_whole() {
        let directory = Path::new(env!("CARGO_MANIFEST_DIR"))
            .join("../flooddrop-replica/tests/fixtures/cf64eae/flood/records");
        let host_records = read_records(&directory.join("127.0.0.1.0.records"), 0.0).unwrap();
        assert!(matches!(host_records.last(), Some((_, HostRecord::End))));
        let path = directory.join("site0-server0.0.records");
        assert!(read_records::<AgentRecord>(&path, 0.0).unwrap().len() > 30);
    }

    #[test]
    fn every_truncation_yields_a_prefix_of_the_records() {
        let content = encode_example_records();
        let expected = [
            (1.0, HostRecord::FaultEnd { fault_index: 3 }),
            (2.5, HostRecord::End),
        ];
        assert_eq!(
            decode_records::<HostRecord>(&content, 100.0).unwrap(),
            expected
        );
        for length in 0..content.len() {
            assert!(expected[..1].starts_with(&decode_records(&content[..length], 100.0).unwrap()));
        }
    }

    #[test]
    fn errors_in_corrupt_records_name_the_offset() {
        let content = encode_example_records();
        let mut error_count = 0;
        for index in HEADER.len()..content.len() {
            for byte in 0..=u8::MAX {
                let mut corrupt = content.clone();
                corrupt[index] = byte;
                if let Err(error) = decode_records::<HostRecord>(&corrupt, 0.0) {
                    assert!(error.to_string().contains("at offset"), "{error}");
                    error_count += 1;
                }
            }
        }
        assert!(error_count > 0);
    }
}
