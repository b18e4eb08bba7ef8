//! The Unix socket front end: serves a reader's snapshots or a writer's files to the extension.
//!
//! `pailfs_client::protocol` defines the messages. The socket is private to its user: a
//! connection from another uid is closed unread, and a session needs the daemon's token.

mod connection;
mod descriptors;
mod error;
mod reader;
mod server;
mod session;
mod standby;
mod writer;

pub use connection::opening::{ABANDONED_OPEN_TIMEOUT, OpeningClient};
pub use connection::overlay::OverlayServer;
pub use descriptors::DescriptorPermit;
pub use reader::convert_source;
pub use server::{CheckManifest, OpenWriter, Server, ServerConfig, accept_connection, bind_socket};
