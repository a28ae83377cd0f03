//! The thread on which connections between nodes stay until the other end has proved a certificate.
//!
//! Anybody can ask for a handshake, and anybody may listen at a dead node's address. Whatever they make this thread do, it
//! carries no messages, so links that are up do not notice. A process has one.

use std::{io, os::fd::AsFd, sync::LazyLock};

use tokio::net::TcpStream;
use tokio::runtime::{Builder, Handle, Runtime};
use tokio_util::sync::CancellationToken;

/// The thread's name.
pub const HANDSHAKE_THREAD: &str = "handshakes";

pub fn runtime() -> &'static Handle {
    static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
        let mut builder = Builder::new_multi_thread();
        builder.worker_threads(1).thread_name(HANDSHAKE_THREAD).enable_all();
        builder.build().expect("the system can start one more thread")
    });
    RUNTIME.handle()
}

/// Runs `task` on the thread, for as long as the caller waits for it.
pub async fn run<T: Send + 'static>(
    task: impl Future<Output = io::Result<T>> + Send + 'static,
) -> io::Result<T> {
    let abandoned = CancellationToken::new();
    let _abandon_if_dropped = abandoned.clone().drop_guard();
    runtime().spawn(abandoned.run_until_cancelled_owned(task)).await?.expect("the caller still waits")
}

/// A socket is polled by the runtime that registered it. This makes that the caller's runtime.
pub fn take_over(socket: &mut TcpStream) -> io::Result<()> {
    *socket = TcpStream::from_std(socket.as_fd().try_clone_to_owned()?.into())?;
    Ok(())
}
