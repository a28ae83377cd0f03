//! A runtime on which a driver's thread does its own networking, while it waits for its next tick.
//!
//! A batch passes through three tasks on its way out, and an answer through two. On a shared runtime each may wake
//! another thread, which costs more than the work itself.

use std::io;
use std::os::fd::OwnedFd;
use std::time::{Duration, Instant};

use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, timerfd_create, timerfd_settime,
};
use tokio::io::{Interest, unix::AsyncFd};
use tokio::runtime::{Builder, Runtime};

pub(super) struct OwnNetwork {
    /// Tokio's timers round up to whole milliseconds, which would count as latency.
    timer: AsyncFd<OwnedFd>,
    runtime: Runtime,
}

impl OwnNetwork {
    pub fn new() -> io::Result<Self> {
        let runtime = Builder::new_current_thread().enable_all().build()?;
        let timer =
            timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC)?;
        #[expect(deprecated, reason = "it is unsound only for a type that does not own its descriptor")]
        let timer = runtime.block_on(async { AsyncFd::with_interest(timer, Interest::READABLE) })?;
        Ok(Self { timer, runtime })
    }

    pub fn block_on<T>(&self, work: impl Future<Output = T>) -> T {
        self.runtime.block_on(work)
    }

    /// Sends and receives until `time`, and at least what is ready now.
    pub fn run_until(&self, time: Instant) -> io::Result<()> {
        // A time of zero would stop the timer.
        let wait = (time - Instant::now()).max(Duration::from_nanos(1));
        let once = Itimerspec {
            it_interval: Default::default(),
            it_value: wait.try_into().map_err(io::Error::other)?,
        };
        timerfd_settime(&self.timer, TimerfdTimerFlags::empty(), &once)?;
        self.runtime.block_on(async {
            self.timer.readable().await?.clear_ready();
            // The sockets that became ready together with the timer are read first.
            tokio::task::yield_now().await;
            Ok(())
        })
    }
}
