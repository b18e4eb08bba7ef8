//! The connections of the metrics port, which needs no authentication. Their memory is bounded.

use std::collections::VecDeque;

use axum::Router;
use axum::serve::Listener;
use hyper::server::conn::http1;
use hyper_util::rt::TokioIo;
use hyper_util::service::TowerToHyperService;
use tokio::net::TcpListener;
use tokio::task::JoinHandle;

/// A further connection replaces the oldest, so that idle ones cannot keep a health check out.
const MAX_CONNECTION_COUNT: usize = 128;
const MAX_HEADER_BYTES: usize = 32 << 10;

pub(super) async fn serve_connections(mut listener: TcpListener, router: Router) {
    let mut tasks: VecDeque<JoinHandle<_>> = VecDeque::new();
    loop {
        let (stream, _) = Listener::accept(&mut listener).await;
        tasks.retain(|task| !task.is_finished());
        if tasks.len() == MAX_CONNECTION_COUNT {
            tasks.pop_front().inspect(JoinHandle::abort);
        }
        let connection = (http1::Builder::new().max_buf_size(MAX_HEADER_BYTES))
            .serve_connection(TokioIo::new(stream), TowerToHyperService::new(router.clone()));
        tasks.push_back(tokio::spawn(connection));
    }
}
