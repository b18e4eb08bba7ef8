//! Serves an [`Overlay`] to the extension's writer, which thus fences no one and publishes nothing.

use std::io;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use pailfs_client::protocol::{
    FileInfo, PROTOCOL_VERSION, Request, ScannedFile, WriterHistory, WriterIdentity,
};
use pailfs_client::{Error, ErrorKind, Result};
use pailfs_vfs::{Client, Overlay, OverlayFile};
use parking_lot::Mutex;
use tokio::net::{UnixListener, UnixStream};
use tokio::task::JoinSet;

use super::{Connection, Reply};
use crate::error::describe_invalid_request;

/// An overlay cannot be fenced, so any value is correct.
const CONFIRMATION_VALIDITY: Duration = Duration::from_secs(60);

/// The daemon of one writer whose files are an overlay.
pub struct OverlayServer {
    overlay: Arc<Overlay>,
    token: String,
    session_id: u64,
    /// A handle is an index of this list.
    open_files: Mutex<Vec<Arc<OverlayFile>>>,
    first_error: OnceLock<String>,
}

impl OverlayServer {
    /// `session_id` must differ from that of every other client of the overlay's base files.
    pub fn new(overlay: Arc<Overlay>, token: String, session_id: u64) -> Arc<Self> {
        let (open_files, first_error) = Default::default();
        Arc::new(Self { overlay, token, session_id, open_files, first_error })
    }

    /// Returns the first error of the store or the local disk that the client has received.
    pub fn get_first_error(&self) -> Option<&String> {
        self.first_error.get()
    }

    /// Serves connections until it is dropped, which also ends them.
    pub async fn accept_connections(self: Arc<Self>, listener: UnixListener) -> io::Error {
        let mut connections = JoinSet::new();
        loop {
            match listener.accept().await {
                Ok((stream, _)) => drop(connections.spawn(self.clone().serve_connection(stream))),
                Err(error) => return error,
            }
        }
    }

    async fn serve_connection(self: Arc<Self>, stream: UnixStream) -> io::Result<()> {
        let (mut connection, mut has_session) = (Connection::new(stream)?, false);
        loop {
            let reply = match connection.receive_request().await? {
                (Request::Hello { protocol_version: PROTOCOL_VERSION, token, .. }, _)
                    if token == self.token =>
                {
                    has_session = true;
                    Ok(self.session_id).into()
                }
                (Request::EndSession { .. }, _) => {
                    return connection.send_reply(Ok(()).into()).await;
                }
                _ if !has_session => return Err(io::ErrorKind::PermissionDenied.into()),
                (Request::WaitForFailure, _) => continue,
                (request, payload) => {
                    self.run_request(request, payload).await.unwrap_or_else(|error| {
                        self.first_error.get_or_init(|| error.to_string());
                        Result::<()>::Err(Error::new(ErrorKind::Storage, error)).into()
                    })
                }
            };
            connection.send_reply(reply).await?;
        }
    }

    fn get_file(&self, handle: u64) -> io::Result<Arc<OverlayFile>> {
        Ok(self.open_files.lock().get(handle as usize).ok_or(io::ErrorKind::NotFound)?.clone())
    }

    /// Returns the handle and the size of `name`, if it exists or `may_create` is set.
    fn open_file(&self, name: &str, may_create: bool) -> io::Result<Option<(u64, u64)>> {
        let file = match self.overlay.find_file(name) {
            Some(file) => file,
            None if may_create => self.overlay.insert_file(name, None)?,
            None => return Ok(None),
        };
        let (mut open_files, size) = (self.open_files.lock(), file.get_size());
        open_files.push(file);
        Ok(Some((open_files.len() as u64 - 1, size)))
    }

    fn prefetch_blocks(&self, name: &str, scan_id: Option<u64>, offsets: &[u64]) -> Reply {
        if let Some(file) = self.overlay.find_file(name) {
            file.prefetch_blocks(scan_id.map(|id| (self.session_id, id)), offsets);
        }
        Ok(()).into()
    }

    async fn run_request(&self, request: Request, payload: Bytes) -> io::Result<Reply> {
        let acknowledge = |()| Reply::from(Ok(()));
        Ok(match request {
            Request::OpenSnapshot => Ok(None::<()>).into(),
            Request::Fence { .. } => {
                let current = WriterIdentity { volume_id: self.session_id, writer_id: 0, epoch: 0 };
                Ok(WriterHistory { current, previous_ids: Vec::new() }).into()
            }
            Request::ConfirmEpoch { .. } => Ok(CONFIRMATION_VALIDITY).into(),
            Request::GetSyncDelay => Ok(Duration::ZERO).into(),
            Request::GetVersion => Ok(0_u64).into(),
            Request::ListFiles => {
                let files = self.overlay.list_files().into_iter().zip(0..);
                Ok(Vec::from_iter(files.map(|((name, size), id)| FileInfo { name, id, size })))
                    .into()
            }
            Request::OpenFile { name, may_create } => Ok(self.open_file(&name, may_create)?).into(),
            Request::Read { handle, offset, length, .. } => {
                let (file, client) = (self.get_file(handle)?, Client::Session(self.session_id));
                Reply::with_payload((
                    Ok(file.read_at(offset, length as usize, client).await?),
                    false,
                ))
            }
            Request::Write { handle, offset } => {
                self.get_file(handle)?.write_at(offset, &payload).map(acknowledge)?
            }
            Request::SetSize { handle, size } => {
                self.get_file(handle)?.set_size(size).map(acknowledge)?
            }
            Request::RemoveFile { name } => Ok(self.overlay.remove_file(&name)).into(),
            Request::RenameFile { name, new_name } => {
                self.overlay.rename_file(&name, &new_name).map(acknowledge)?
            }
            Request::PrefetchScan { scan_id, file: ScannedFile::Writable { name }, offsets } => {
                self.prefetch_blocks(&name, Some(scan_id), &offsets)
            }
            Request::PrefetchLookup { file: ScannedFile::Writable { name }, offsets } => {
                self.prefetch_blocks(&name, None, &offsets)
            }
            Request::Sync { .. }
            | Request::Flush { .. }
            | Request::Close { .. }
            | Request::CloseWriter => acknowledge(()),
            _ => Result::<()>::Err(describe_invalid_request("an overlay has only files")).into(),
        })
    }
}
