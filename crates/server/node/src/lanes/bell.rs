//! How a lane's thread sleeps, and how others wake it.

use std::sync::OnceLock;
use std::thread::{self, Thread};
use std::time::Instant;

use tokio::sync::Notify;

/// Wakes one thread, whether that is parked or serves the links. A ring before the wait is not lost, and a wait may end early.
#[derive(Default)]
pub struct Bell {
    thread: OnceLock<Thread>,
    rung: Notify,
}

impl Bell {
    /// Makes it the calling thread's.
    pub fn claim(&self) {
        self.thread.get_or_init(thread::current);
    }

    pub fn ring(&self) {
        self.rung.notify_one();
        self.thread.get().into_iter().for_each(Thread::unpark);
    }

    pub fn wait(&self, until: Instant) {
        thread::park_timeout(until.saturating_duration_since(Instant::now()));
    }

    pub async fn wait_in_runtime(&self, timer: &mut FineTimer, until: Instant) {
        tokio::select! { biased; () = self.rung.notified() => {}, () = timer.sleep_until(until) => {} }
    }
}

/// Tokio's timers are up to 2 ms late, which is half of a round.
#[cfg(target_os = "linux")]
pub struct FineTimer {
    /// A timer's file becomes readable as a pipe does.
    file: tokio::net::unix::pipe::Receiver,
    set_for: Option<Instant>,
}

#[cfg(target_os = "linux")]
impl FineTimer {
    /// It belongs to the current runtime.
    pub fn new() -> std::io::Result<Self> {
        use rustix::time::{TimerfdClockId, TimerfdFlags, timerfd_create};
        let file = timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC)?;
        Ok(Self { file: tokio::net::unix::pipe::Receiver::from_owned_fd_unchecked(file)?, set_for: None })
    }

    pub async fn sleep_until(&mut self, time: Instant) {
        use rustix::time::{Itimerspec, TimerfdTimerFlags, timerfd_settime};
        let left = time.saturating_duration_since(Instant::now());
        if left.is_zero() {
            return;
        }
        // Setting the timer also clears its last expiry, so the file is never read.
        if self.set_for.replace(time) != Some(time) {
            let it_value = left.try_into().expect("a lane's next tick is near");
            let once = Itimerspec { it_interval: Default::default(), it_value };
            timerfd_settime(&self.file, TimerfdTimerFlags::empty(), &once).expect("the time is valid");
        }
        self.file.readable().await.expect("the runtime never ends");
        _ = self.file.try_io(|| Err::<(), _>(std::io::ErrorKind::WouldBlock.into()));
    }
}

#[cfg(not(target_os = "linux"))]
pub struct FineTimer;

#[cfg(not(target_os = "linux"))]
impl FineTimer {
    pub fn new() -> std::io::Result<Self> {
        Ok(Self)
    }

    pub async fn sleep_until(&mut self, time: Instant) {
        tokio::time::sleep_until(time.into()).await;
    }
}
