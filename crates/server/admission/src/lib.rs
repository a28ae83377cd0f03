//! Which client requests a node works on, up to the moment that a lane has them.
//!
//! ```text
//!  API ─► Keyring ─► rate limit ─► Admission ─► Screen ─► signatures ─► LaneQueues
//! ```
//!
//! Each step is cheaper than the next, so a request that will be refused costs little.

mod access;
mod clocks;
mod hot_slots;
mod meters;
mod queues;
mod rate_limit;
mod screen;
mod signatures;
mod signed;
mod spent;
mod stream;
mod suspicion;

pub use access::{
    ANYONE, Keyring, check_name, client_of, new_dated_token, new_token, refusal_of_unknown, unix_s,
};
pub use clocks::{CLOCKS_READ, Clocks, READ_CLOCKS_EVERY, TimeSpan};
pub use meters::{Meters, RequestLabel};
pub use queues::{Admission, TaggedRequest};
pub use screen::Screen;
pub use signatures::{CheckedBatch, CheckedRequest, LaneQueues, SignatureChecker, StreamRun};
pub use signed::{Audience, Claims, MAX_SIGNED_LIFE_S, MAX_SIGNED_OWNERS, SignedToken, Verifier, signer_of};
pub use stream::AdmittedStream;
pub use tollgate_flow::{Busyness, Closures};
