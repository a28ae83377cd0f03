//! The rules by which a node shares itself among clients. They have no threads, and are told the time.
//!
//! A request meets them in this order, and docs/overload.md explains why:
//!
//! 1. [`Intake`] says how fast its stream is read.
//! 2. A payment waits in its [`StreamQueue`], which refuses it if that takes too long.
//! 3. A [`FairQueue`] of clients, and one of each client's streams, say whose request is served next.
//! 4. [`Credit`] says how many calls a shard may have open, by its replies and its leader's [`Busyness`]. A payment that finds
//!    no room waits in that shard's [`Line`], unless [`Closures`] say that it would wait in vain.
//! 5. If it was refused, [`RefusalPace`] says when its client hears that.
//!
//! Between nodes, a [`LinkQueue`] says what a congested link carries next. Wherever parties share bounded room, [`Holdings`] says
//! who may have more, and who loses first.

mod busyness;
mod cause;
mod closures;
mod credit;
mod demand;
mod fair_queue;
mod holdings;
mod intake;
mod line;
mod link_queue;
mod refusal_pace;
mod shared_rate;
mod stream_queue;

pub use busyness::Busyness;
pub use cause::{Cause, Refusals};
pub use closures::{ClosedTo, Closure, Closures};
pub use credit::{Credit, Limit, Replies, STANDING_DELAY, UsualWrite};
pub use fair_queue::FairQueue;
pub use holdings::Holdings;
pub use intake::Intake;
pub use line::Line;
pub use link_queue::{LinkQueue, LinkTraffic};
pub use refusal_pace::RefusalPace;
pub use shared_rate::SharedRate;
pub use stream_queue::{Served, StreamQueue, TaggedRequest, cost};

/// A switch for trials on real machines.
#[macro_export]
macro_rules! switch {
    ($name:literal, $default:expr) => {{
        static VALUE: std::sync::LazyLock<f32> =
            std::sync::LazyLock::new(|| std::env::var($name).map_or($default, |it| it.parse().unwrap()));
        *VALUE
    }};
}
