//! The rules by which a node shares itself among clients. They have no threads, and are told the time.

mod cause;
mod shared_rate;

pub use cause::{Cause, Refusals};
pub use shared_rate::SharedRate;
