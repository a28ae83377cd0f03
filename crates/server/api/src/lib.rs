//! The public API: gRPC and HTTP/JSON on one port, in front of a [`Service`].
//!
//! This crate decides nothing about payments. It checks credentials, bounds what a connection may hold, and
//! turns calls into tagged client requests. The node behind it decodes, admits and answers them. A node adds
//! its own routes to the [`ApiServer`], and guards them with [`require`].

mod account;
mod anonymous;
mod auth;
mod backlog;
mod body;
mod error;
mod feed;
mod grpc;
mod http;
mod limits;
mod linger;
mod look_up_room;
mod lookup;
mod malformed;
mod memory;
mod meter;
mod paced;
mod quota;
mod rare;
mod server;
mod service;
mod stream;

pub use anonymous::AnonymousConnection;
pub use auth::{Caller, Denied, bearer_token, require};
pub use error::ApiError;
pub use limits::Limits;
pub use paced::StreamReader;
pub use server::ApiServer;
pub use service::{JointStreams, LockerCall, RecordRead, Replier, Service};
pub use tollgate_proto::Tag;
pub use tollgate_proto::v1::{Leaders, LockerLog, LockerReply, RangeLeader};
pub use tollgate_proto::v1::{Reservation, Watermark};
pub use tollgate_proto::{CATCHING_UP_SLOWNESS_US, LAST_RESORT_SLOWNESS_US};
pub use tollgate_topology::Scope;
