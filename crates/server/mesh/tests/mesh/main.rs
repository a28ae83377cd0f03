//! Real meshes on loopback sockets.

mod cluster;
mod flood;
mod links;
mod port;
mod proxy;
mod relays;
