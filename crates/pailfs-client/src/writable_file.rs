//! A writer's open file.
//!
//! Any failed change ends the session, because its outcome is unknown: no later sync may publish
//! a part of it, or a commit that builds on it. The exception is an interrupted write at an offset.
//! It fails only its statement, whose rollback frees the block, and later changes wait for it.

use std::sync::Arc;

use parking_lot::Mutex;

use crate::protocol::{MAX_PAYLOAD_BYTES, Request};
use crate::session::{ALL_OFFSETS, select_error};
use crate::{Error, ErrorKind, Result, Session};

/// DuckDB appends to its WAL 4 KiB at a time. Appends are sent once they reach this size.
const APPEND_BUFFER_BYTES: usize = 1 << 20;

/// An open file of the volume's writer. A file has at most one handle that writes to it.
pub struct WritableFile {
    session: Arc<Session>,
    handle: u64,
    end: Mutex<FileEnd>,
}

struct FileEnd {
    /// The size that the daemon knows.
    sent_size: u64,
    unsent_bytes: Vec<u8>,
}

impl Session {
    /// Opens the writer's file `name`. Returns `None` if it does not exist and `may_create` is false.
    pub fn open_file(
        self: &Arc<Self>,
        name: &str,
        may_create: bool,
    ) -> Result<Option<WritableFile>> {
        let reply: Option<(u64, u64)> =
            self.call_daemon(&Request::OpenFile { name: name.to_owned(), may_create })?;
        Ok(reply.map(|(handle, sent_size)| WritableFile {
            session: self.clone(),
            handle,
            end: Mutex::new(FileEnd { sent_size, unsent_bytes: Vec::new() }),
        }))
    }
}

impl WritableFile {
    /// Returns the size, including all writes.
    pub fn get_size(&self) -> u64 {
        let end = self.end.lock();
        end.sent_size + end.unsent_bytes.len() as u64
    }

    /// Fills `buffer` from `offset`.
    pub fn read_at(&self, offset: u64, buffer: &mut [u8]) -> Result<()> {
        self.send_appends(&mut self.end.lock())?;
        self.session.finish_overlapping_writes(offset..offset + buffer.len() as u64)?;
        self.session.read_at(self.handle, 0, offset, buffer, &|| Ok(()))
    }

    /// Writes `data` at `offset`, after all earlier writes of the session.
    pub fn write_at(&self, offset: u64, data: &[u8]) -> Result<()> {
        self.run_write(offset, data, || self.send_write(offset, data))
    }

    /// Like [`Self::write_at`], but can return before the daemon has applied the write, whose error a
    /// later call then returns. Reads and other changes follow it.
    pub fn start_write(&self, offset: u64, data: &[u8]) -> Result<()> {
        let start_write =
            |(offset, payload)| self.session.start_write(self.handle, offset, payload).map(drop);
        self.run_write(offset, data, || split_payloads(offset, data).try_for_each(start_write))
    }

    fn run_write(&self, offset: u64, data: &[u8], send: impl Fn() -> Result<()>) -> Result<()> {
        self.send_appends(&mut self.end.lock())?;
        let result = send();
        if let Err(error) = &result
            && error.kind != ErrorKind::Interrupted
        {
            return Err(self.session.record_failure(error.clone()));
        }
        let mut end = self.end.lock();
        end.sent_size = end.sent_size.max(offset + data.len() as u64);
        result
    }

    /// Writes `data` at the end of the file.
    pub fn append(&self, data: &[u8]) -> Result<()> {
        let mut end = self.end.lock();
        end.unsent_bytes.extend_from_slice(data);
        if end.unsent_bytes.len() >= APPEND_BUFFER_BYTES {
            self.send_appends(&mut end)?;
        }
        Ok(())
    }

    /// Truncates the file, or extends it with zeros.
    pub fn set_size(&self, size: u64) -> Result<()> {
        let mut end = self.end.lock();
        self.send_appends(&mut end)?;
        self.send_change(&Request::SetSize { handle: self.handle, size })?;
        end.sent_size = size;
        Ok(())
    }

    /// Returns once the writes so far are durable in the bucket.
    pub fn sync(&self) -> Result<()> {
        self.send_appends(&mut self.end.lock())?;
        self.send_change(&Request::Sync { handle: self.handle })
    }

    /// Orders the writes so far before every later change of the volume, and waits for no upload.
    pub fn flush(&self) -> Result<()> {
        self.send_appends(&mut self.end.lock())?;
        self.send_change(&Request::Flush { handle: self.handle })
    }

    fn send_appends(&self, end: &mut FileEnd) -> Result<()> {
        let unsent_bytes = std::mem::take(&mut end.unsent_bytes);
        self.send_write(end.sent_size, &unsent_bytes)
            .map_err(|error| self.session.record_failure(convert_interrupt(error)))?;
        end.sent_size += unsent_bytes.len() as u64;
        Ok(())
    }

    fn send_write(&self, offset: u64, data: &[u8]) -> Result<()> {
        split_payloads(offset, data).try_for_each(|(offset, payload)| {
            self.session.finish_overlapping_writes(ALL_OFFSETS)?;
            self.session.finish_writes(self.session.start_write(self.handle, offset, payload)?)
        })
    }

    fn send_change(&self, request: &Request) -> Result<()> {
        let result = self.session.finish_overlapping_writes(ALL_OFFSETS);
        let result = result.and_then(|()| self.session.call_daemon(request));
        result.map_err(convert_interrupt).map_err(|error| {
            select_error(request, error.clone(), self.session.record_failure(error))
        })
    }
}

/// Returns the offset and the payload of each request that writes `data` at `offset`.
fn split_payloads(offset: u64, data: &[u8]) -> impl Iterator<Item = (u64, &[u8])> {
    (offset..).step_by(MAX_PAYLOAD_BYTES).zip(data.chunks(MAX_PAYLOAD_BYTES))
}

fn convert_interrupt(error: Error) -> Error {
    let message = "a write was interrupted, so the writer must be opened again";
    if error.kind == ErrorKind::Interrupted {
        Error::new(ErrorKind::Storage, message)
    } else {
        error
    }
}

impl Drop for WritableFile {
    fn drop(&mut self) {
        // Only a sync promises anything, and after an error no further sync succeeds.
        if !self.session.is_inherited() && self.send_appends(&mut self.end.lock()).is_ok() {
            self.send_change(&Request::Close { handle: self.handle }).unwrap_or(());
        }
    }
}
