//! Real meshes on loopback sockets.

mod cluster;
mod links;
mod port;
mod proxy;
mod relays;
