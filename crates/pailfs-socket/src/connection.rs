//! One connection: its frames, and the dispatch of its requests.

pub mod opening;
pub mod overlay;

use std::io::{self, IoSlice};
use std::sync::Arc;

use bytes::{BufMut, Bytes};
use pailfs_client::Result;
use pailfs_client::protocol::{
    FRAME_PREFIX_BYTES, MAX_PAYLOAD_BYTES, ReaderReport, Request, ScannedFile, StoreState,
    decode_frame_prefix, decode_message, encode_frame,
};
use pailfs_engine::detect_miss;
use pailfs_vfs::{Client, SnapshotSet};
use rustix::net::sockopt::set_socket_send_buffer_size;
use rustix::process::{Pid, PidfdFlags, geteuid, pidfd_open};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::UnixStream;
use tokio::net::unix::pipe::Receiver;
use tokio::sync::oneshot;

use crate::error::{convert_error, describe_invalid_request};
use crate::reader::wait_for_preloads;
use crate::session::{Handle, Session};
use crate::writer::FileChange;
use crate::{Server, reader, standby, writer};

/// The kernel's default holds less than one block. It caps this value at `net.core.wmem_max`.
const SEND_BUFFER_BYTES: usize = 1 << 20;
/// Holds a request without its payload, which is read into its own allocation.
const RECEIVE_BUFFER_BYTES: usize = 256;

/// The frame's prefix and message, and then the segments of its payload.
struct Reply(Vec<Bytes>);

impl<T: Serialize> From<Result<T>> for Reply {
    fn from(result: Result<T>) -> Self {
        Self(vec![encode_frame(&result, 0).into()])
    }
}

impl Reply {
    fn with_payload((result, is_miss): (Result<Vec<Bytes>>, bool)) -> Self {
        let Ok(mut segments) = result else { return result.map(drop).into() };
        let length = segments.iter().map(Bytes::len).sum();
        segments.insert(0, encode_frame(&Result::Ok(is_miss), length).into());
        Self(segments)
    }
}

struct Connection(BufReader<UnixStream>);

impl Connection {
    /// Fails if the peer of `stream` is another user.
    fn new(stream: UnixStream) -> io::Result<Self> {
        if stream.peer_cred()?.uid() != geteuid().as_raw() {
            return Err(io::ErrorKind::PermissionDenied.into());
        }
        set_socket_send_buffer_size(&stream, SEND_BUFFER_BYTES)?;
        Ok(Self(BufReader::with_capacity(RECEIVE_BUFFER_BYTES, stream)))
    }

    async fn receive_request(&mut self) -> io::Result<(Request, Bytes)> {
        self.receive_message().await
    }

    /// A malformed frame is answered with an error, and ends the connection.
    async fn receive_message<T: DeserializeOwned>(&mut self) -> io::Result<(T, Bytes)> {
        let mut prefix = [0; FRAME_PREFIX_BYTES];
        self.0.read_exact(&mut prefix).await?;
        let request = match decode_frame_prefix(prefix) {
            Ok((message_length, payload_length)) => {
                let message = self.receive_bytes(message_length).await?;
                decode_message(&message).map(|request| (request, payload_length))
            }
            Err(error) => Err(error),
        };
        match request {
            Ok((request, payload_length)) => {
                Ok((request, self.receive_bytes(payload_length).await?))
            }
            Err(error) => {
                self.send_reply(Result::<()>::Err(error).into()).await?;
                Err(io::ErrorKind::InvalidData.into())
            }
        }
    }

    async fn receive_bytes(&mut self, length: usize) -> io::Result<Bytes> {
        let mut buffer = Vec::with_capacity(length).limit(length);
        while buffer.has_remaining_mut() {
            if self.0.read_buf(&mut buffer).await? == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
        }
        Ok(buffer.into_inner().into())
    }

    async fn send_reply(&mut self, Reply(segments): Reply) -> io::Result<()> {
        let mut slices: Vec<IoSlice> =
            segments.iter().map(|segment| IoSlice::new(segment)).collect();
        let mut slices = &mut slices[..];
        while !slices.is_empty() {
            let byte_count = self.0.write_vectored(slices).await?;
            IoSlice::advance_slices(&mut slices, byte_count);
        }
        Ok(())
    }

    /// Answers the requests that need no session, until a valid [`Request::Hello`]. Also returns
    /// whether this connection has started the session.
    async fn receive_hello(&mut self, server: &Server) -> io::Result<(Arc<Session>, bool)> {
        loop {
            let reply = match self.receive_request().await?.0 {
                Request::GetStatus => server.render_status().into(),
                Request::EndSession { token, session_id } => {
                    let result = server.end_session(&token, session_id);
                    let is_last = result == Ok(true);
                    self.send_reply(result.into()).await?;
                    if is_last {
                        server.last_client_release.cancelled().await;
                    }
                    return Err(io::ErrorKind::ConnectionAborted.into());
                }
                Request::Hello { protocol_version, token, session_id } => {
                    match server.open_session(protocol_version, &token, session_id) {
                        Ok(session) => return Ok((session, session_id.is_none())),
                        Err(error) => Result::<()>::Err(error).into(),
                    }
                }
                _ => Result::<()>::Err(describe_invalid_request("a session has not been started"))
                    .into(),
            };
            self.send_reply(reply).await?;
        }
    }

    async fn serve_requests(
        &mut self,
        server: &Arc<Server>,
        session: &Arc<Session>,
    ) -> io::Result<()> {
        self.send_reply(Ok(session.id).into()).await?;
        loop {
            let (request, payload) = self.receive_request().await?;
            if let Request::Write { handle, offset } = request
                && let Ok(file) = session.get_file(handle)
                && let Some(slot) = file.try_reserve_write(offset, payload.len())
            {
                slot.fill(payload);
                self.send_reply(Ok(()).into()).await?;
                continue;
            }
            let _reservation = server.reply_budget.reserve_reply(&request).await;
            let reply = if is_change(&request) {
                // A task of its own completes the change, even if this connection ends.
                let (owned_server, session) = (server.clone(), session.clone());
                let (sender, receiver) = oneshot::channel();
                server.get_platform().spawn_task(Box::pin(async move {
                    drop(sender.send(run_request(&owned_server, &session, request, payload).await));
                }));
                receiver.await.map_err(io::Error::other)?
            } else {
                let reports_state = matches!(request, Request::WaitForFailure);
                tokio::select! {
                    biased;
                    reply = run_request(server, session, request, payload) => reply,
                    result = self.wait_for_end(server, reports_state) => return result,
                }
            };
            if server.get_platform().has_ended() {
                return Ok(());
            }
            self.send_reply(reply).await?;
        }
    }

    /// Returns at the end of the stream, since a client sends nothing before its reply. With `reports_state`, a
    /// reader sends each change of its [`StoreState`]. A client can read those after this process's death.
    async fn wait_for_end(&mut self, server: &Server, reports_state: bool) -> io::Result<()> {
        let subscribe = |snapshots: Arc<SnapshotSet>| {
            (
                snapshots.subscribe_to_outages(),
                snapshots.get_reader().subscribe_to_manifest_errors(),
            )
        };
        let receivers = reports_state.then(|| server.get_snapshots().ok().map(subscribe));
        let Some((mut outages, mut manifest_errors)) = receivers.flatten() else {
            return self.0.fill_buf().await.map(drop);
        };
        let mut denials = server.config.volume.get_store().subscribe_to_denials();
        let mut sent_state = StoreState::default();
        loop {
            let is_denied = denials.borrow_and_update().is_poll_denied;
            let is_refused = *manifest_errors.borrow_and_update() || is_denied;
            let state = StoreState { is_refused, unreachable_until: *outages.borrow_and_update() };
            if std::mem::replace(&mut sent_state, state) != state {
                self.send_reply(Ok(state).into()).await?;
            }
            tokio::select! {
                result = self.0.fill_buf() => return result.map(drop),
                Ok(()) = denials.changed() => {}
                Ok(()) = outages.changed() => {}
                Ok(()) = manifest_errors.changed() => {}
            }
        }
    }
}

fn is_change(request: &Request) -> bool {
    use Request::{Close, CloseWriter, Fence, Flush, SetSize, Sync, Write};
    matches!(
        request,
        Fence { .. }
            | Write { .. }
            | SetSize { .. }
            | Sync { .. }
            | Flush { .. }
            | Close { .. }
            | CloseWriter
    )
}

fn record_reader_report(server: &Server, session: &Session, report: ReaderReport) -> Reply {
    session.set_reader_report(report, server.config.volume.get_time());
    Ok(()).into()
}

fn record_checkpoint_blocker(server: &Server, message: Option<String>) -> Reply {
    // The volume logs only the first error that follows a success.
    for outcome in [Ok(()), message.map_or(Ok(()), Err)] {
        server.config.volume.record_outcome("checkpoint", &outcome);
    }
    Ok(()).into()
}

async fn run_request(
    server: &Server,
    session: &Session,
    request: Request,
    payload: Bytes,
) -> Reply {
    let change_file = async |handle, change| apply_change(session, handle, change).await.into();
    match request {
        Request::GetStatus => server.render_status().into(),
        Request::Hello { .. } | Request::EndSession { .. } => {
            Result::<()>::Err(describe_invalid_request("the session has started")).into()
        }
        Request::WaitForChange { version } => reader::wait_for_change(server, version).await.into(),
        Request::Poll { min_version, max_staleness } => {
            reader::poll_bucket(server, min_version, max_staleness).await.into()
        }
        Request::WaitForPreloads { timeout } => wait_for_preloads(server, timeout).await.into(),
        Request::OpenSnapshot => reader::open_snapshot(server, session).into(),
        Request::OpenUsedSnapshot(end) => reader::open_used_snapshot(server, session, end).into(),
        Request::RecordOutage(time) => reader::record_outage(server, time).into(),
        Request::ReopenSnapshot { version, source } => {
            reader::reopen_snapshot(server, session, version, &source).await.into()
        }
        Request::RefreshSource { handle, manifest_version } => {
            reader::refresh_source(server, session, handle, manifest_version).into()
        }
        Request::ReportReader(report) => record_reader_report(server, session, report),
        Request::ReportCheckpointBlocker(message) => record_checkpoint_blocker(server, message),
        Request::DigestPrefix { handle, file_id, length } => {
            reader::digest_prefix(session, handle, file_id, length).await.into()
        }
        Request::DigestBlocks { handle, file_id, block_bytes, offsets } => {
            reader::digest_blocks(session, handle, file_id, block_bytes, &offsets).await.into()
        }
        Request::PrefetchScan { scan_id, file, offsets } => {
            prefetch_scan(server, session, &file, scan_id, &offsets).into()
        }
        Request::RetainBlocks { handle, file_id, group, position, total_count, offsets } => {
            let range = (position as usize, total_count as usize);
            reader::retain_blocks(session, handle, file_id, group, range, &offsets).into()
        }
        Request::PrefetchLookup { file, offsets } => {
            prefetch_lookup(server, session, &file, &offsets).into()
        }
        Request::Read { handle, file_id, offset, length } => Reply::with_payload(
            detect_miss(read_file(server, session, handle, file_id, offset, length as usize)).await,
        ),
        Request::Close { handle } => close_handle(session, handle).await.into(),
        Request::Fence { known_writers, inactive_version } => {
            writer::fence_writers(server, session, known_writers, inactive_version).await.into()
        }
        Request::FindInactiveVersion { may_wait } => {
            standby::find_inactive_version(server, may_wait).await.into()
        }
        Request::ConfirmEpoch { may_wait } => writer::confirm_epoch(server, may_wait).await.into(),
        Request::ListFiles => writer::list_files(server).into(),
        Request::OpenFile { name, may_create } => {
            writer::open_file(server, session, &name, may_create).into()
        }
        Request::Write { handle, offset } => {
            change_file(handle, FileChange::Write(offset, payload)).await
        }
        Request::SetSize { handle, size } => change_file(handle, FileChange::SetSize(size)).await,
        Request::Sync { handle } => change_file(handle, FileChange::Sync).await,
        Request::Flush { handle } => change_file(handle, FileChange::Flush).await,
        Request::RemoveFile { name } => writer::remove_file(server, &name).into(),
        Request::RenameFile { name, new_name } => {
            writer::rename_file(server, &name, &new_name).into()
        }
        Request::GetSyncDelay => writer::get_sync_delay(server).into(),
        Request::GetVersion => writer::get_version(server).into(),
        Request::WaitForFailure => writer::wait_for_failure(server).await.into(),
        Request::CloseWriter => writer::close_writer(server).await.into(),
    }
}

async fn apply_change(session: &Session, handle: u64, change: FileChange) -> Result<()> {
    change.apply_to(&session.get_file(handle)?).await
}

async fn close_handle(session: &Session, handle: u64) -> Result<()> {
    match session.remove_handle(handle) {
        Some(Handle::File(file)) => file.flush().await.map_err(convert_error),
        _ => Ok(()),
    }
}

fn prefetch_scan(
    server: &Server,
    session: &Session,
    file: &ScannedFile,
    scan_id: u64,
    offsets: &[u64],
) -> Result<()> {
    let id = (session.id, scan_id);
    match file {
        ScannedFile::Snapshot { handle, file_id } => {
            let snapshot = session.get_snapshot(*handle)?;
            let file = reader::find_file(&snapshot, *file_id)?;
            snapshot.prefetch_scan(file, id, offsets).map_err(convert_error)
        }
        ScannedFile::Writable { name } => writer::prefetch_scan(server, name, id, offsets),
    }
}

fn prefetch_lookup(
    server: &Server,
    session: &Session,
    file: &ScannedFile,
    offsets: &[u64],
) -> Result<()> {
    match file {
        ScannedFile::Snapshot { handle, file_id } => {
            let snapshot = session.get_snapshot(*handle)?;
            let file = reader::find_file(&snapshot, *file_id)?;
            snapshot.prefetch_lookup(file, offsets).map_err(convert_error)
        }
        ScannedFile::Writable { name } => writer::prefetch_lookup(server, name, offsets),
    }
}

async fn read_file(
    server: &Server,
    session: &Session,
    handle: u64,
    file_id: u64,
    offset: u64,
    length: usize,
) -> Result<Vec<Bytes>> {
    if length > MAX_PAYLOAD_BYTES {
        return Err(describe_invalid_request(format!(
            "a read has {length} bytes; the limit is {MAX_PAYLOAD_BYTES}"
        )));
    }
    let client = Client::Session(session.id);
    let result = match session.get_handle(handle)? {
        Handle::Snapshot(snapshot) => {
            snapshot
                .read_for_client(reader::find_file(&snapshot, file_id)?, offset, length, client)
                .await
        }
        Handle::File(file) => file.read_for_client(offset, length, client).await,
    };
    if result.is_err() {
        server.config.volume.record_outcome("read", &result);
    }
    result.map_err(convert_error)
}

/// Returns when the process `pid` exits. A forked child can keep its parent's connections open.
async fn wait_for_exit(pid: Option<i32>) {
    // A process in another PID namespace has no pid here. Its connection's end suffices.
    let descriptor =
        pid.and_then(Pid::from_raw).and_then(|pid| pidfd_open(pid, PidfdFlags::empty()).ok());
    // A pidfd becomes readable at the exit. Of Tokio's types, only the pipe's takes any descriptor.
    match descriptor.and_then(|descriptor| Receiver::from_owned_fd_unchecked(descriptor).ok()) {
        Some(descriptor) => drop(descriptor.readable().await),
        None => std::future::pending().await,
    }
}

pub(crate) async fn serve_connection(server: Arc<Server>, stream: UnixStream) -> io::Result<()> {
    let credentials = stream.peer_cred()?;
    let mut connection = Connection::new(stream)?;
    let (session, is_owner) = connection.receive_hello(&server).await?;
    tokio::select! {
        _ = connection.serve_requests(&server, &session) => {}
        () = session.shutdown.cancelled() => {}
        () = wait_for_exit(credentials.pid()), if is_owner => {}
    }
    session.connections.remove_connection();
    if is_owner {
        server.close_session(&session);
    }
    Ok(())
}
