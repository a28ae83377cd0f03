//! Real meshes on loopback sockets.

mod calls;
mod channels;
mod cluster;
mod flood;
mod links;
mod port;
mod proxy;
mod relays;
mod teams;
