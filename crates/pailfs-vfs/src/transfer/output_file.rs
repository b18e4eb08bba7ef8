//! Concurrent writes of chunks into a local file.
//!
//! The kernel serializes the buffered writes to one file, and a large export would evict the whole
//! page cache. Aligned ranges are therefore written with `O_DIRECT` where that is supported.

use std::fs::{File, OpenOptions};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;

use bytes::Bytes;
use rustix::fs::OFlags;

/// The alignment of the offset, the length and the buffer of a direct write.
const ALIGNMENT: usize = 4096;

/// A file that is open for buffered writes and, if its file system allows it, for direct ones.
pub(super) struct OutputFile {
    buffered: File,
    direct: Option<File>,
}

impl OutputFile {
    /// Extends `file`, which is empty and is at `path`, to `size`.
    pub fn new(file: File, path: &Path, size: u64) -> io::Result<Self> {
        file.set_len(size)?;
        let flags = (OFlags::DIRECT | OFlags::NOFOLLOW).bits().cast_signed();
        let direct = OpenOptions::new().write(true).custom_flags(flags).open(path).ok();
        Ok(Self { buffered: file, direct })
    }

    /// Writes each content at its offset. Consecutive ones share a system call.
    pub fn write_chunks(&self, chunks: &[(u64, Bytes)]) -> io::Result<()> {
        for run in chunks.chunk_by(|first, second| first.0 + first.1.len() as u64 == second.0) {
            let (offset, length) = (run[0].0, run.iter().map(|chunk| chunk.1.len()).sum::<usize>());
            let mut buffer = Vec::<u8>::with_capacity(length + ALIGNMENT);
            let padding = buffer.as_ptr().align_offset(ALIGNMENT);
            buffer.resize(padding, 0);
            run.iter().for_each(|(_, content)| buffer.extend_from_slice(content));
            let content = &buffer[padding..];
            let written_length = self.write_aligned_part(offset, content)?;
            self.buffered
                .write_all_at(&content[written_length..], offset + written_length as u64)?;
        }
        Ok(())
    }

    /// Returns the length of the prefix of `content` that was written directly.
    fn write_aligned_part(&self, offset: u64, content: &[u8]) -> io::Result<usize> {
        let Some(direct) = &self.direct else { return Ok(0) };
        let length = content.len() / ALIGNMENT * ALIGNMENT;
        match direct.write_all_at(&content[..length], offset) {
            // `offset` is unaligned, or the device requires a larger alignment.
            Err(error) if error.kind() == ErrorKind::InvalidInput => Ok(0),
            result => result.map(|()| length),
        }
    }

    /// Returns once the content is durable.
    pub fn sync(&self) -> io::Result<()> {
        self.buffered.sync_all()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn writes_unaligned_offsets_lengths_and_holes() {
        let ranges = [0..4096, 4096..9000, 9001..20_000, 32_768..40_960, 49_152..49_153];
        let mut expected = vec![0; 50_000];
        let mut chunks = Vec::new();
        for range in ranges {
            range.clone().for_each(|offset| expected[offset] = (offset % 251) as u8 + 1);
            chunks.push((range.start as u64, Bytes::copy_from_slice(&expected[range])));
        }
        let (file, path) = tempfile::NamedTempFile::new().unwrap().into_parts();
        OutputFile::new(file, &path, 50_000).unwrap().write_chunks(&chunks).unwrap();
        assert!(std::fs::read(&path).unwrap() == expected);
    }
}
