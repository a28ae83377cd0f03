//! Limits on anonymous connections: those that have not yet shown a credential with the `pay` or `feed` scope.
//!
//! Every connection starts as one, since its TLS handshake comes before any token. Whatever they send, and whatever
//! route they ask for, they are bound in the same three ways:
//!
//! - **CPU.** They run one at a time, addresses taking turns, and together use at most a quarter of a core. The
//!   handlers of HTTP/2 requests run outside those turns, but only a turn can start one or send its response.
//! - **Memory.** Each may send only so many bytes and requests in its whole life. The rest of a refused body is
//!   [discarded](crate::linger).
//! - **Number.** When there are too many, the address that has the most loses its oldest. So they cannot use up the
//!   places of clients that have a credential. Unless a new connection's address has fewer, it displaces only a
//!   connection that has had time for its handshake. Otherwise many clients that kept reconnecting would displace each
//!   other before any handshake finished.
//!
//! An address's connections that have begun go before those that have not, and of those the newest goes first. If they all
//! took turns, a crowd's handshakes would advance together, and every one would be given up just before its end.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap};
use std::io::{self, IoSlice};
use std::net::{IpAddr, Ipv6Addr};
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::task::{Context, Poll, Wake, Waker, ready};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::sync::{Mutex as FairMutex, Notify};
use tokio_util::sync::CancellationToken;

use crate::{linger::Linger, paced::ClientSocket};

/// After this many requests, a connection is asked to close. It is dropped at twice as many.
const REQUESTS_PER_CONNECTION: usize = 32;
/// After this many bytes, a connection is no longer read, and is asked to close.
const BYTES_PER_CONNECTION: usize = 128 << 10;
/// A turn has one read of at most this size, which keeps it short.
const BYTES_PER_TURN: usize = 4 << 10;
/// Once their turns add up to this much CPU time, they all rest for [`REST_FACTOR`] times as long.
const WORK_BEFORE_REST: Duration = Duration::from_millis(1);
const REST_FACTOR: u32 = 3;

/// All anonymous connections of one server.
pub(crate) struct AnonymousPool {
    limit: AtomicUsize,
    grace: Duration,
    members: Mutex<PoolMembers>,
    /// A connection runs only while it holds this lock. The value is the CPU time used since the last rest.
    turn: FairMutex<Duration>,
}

#[derive(Default)]
struct PoolMembers {
    by_network: HashMap<IpAddr, ClientNetwork>,
    count: usize,
    admitted: u64,
}

#[derive(Default)]
struct ClientNetwork {
    /// A connection must hold this lock before it waits for the pool's turn, so a network with many connections gets no
    /// more turns than a network with one.
    turn: Arc<FairMutex<()>>,
    entrance: Arc<Entrance>,
    /// Each connection's arrival time and the token that closes it, oldest first.
    connections: BTreeMap<u64, (Instant, CancellationToken)>,
}

/// Lets one connection at a time wait for a turn in which to read its first bytes. The last to ask goes first.
struct Entrance(Notify);

struct Entering<'a>(&'a Entrance);

impl Default for Entrance {
    fn default() -> Self {
        let free = Notify::new();
        free.notify_one();
        Self(free)
    }
}

impl Entrance {
    async fn enter(&self) -> Entering<'_> {
        self.0.notified().await;
        Entering(self)
    }
}

impl Drop for Entering<'_> {
    fn drop(&mut self) {
        self.0.0.notify_last();
    }
}

/// What one connection has used. None of its limits apply once it is [lifted](Self::lift).
pub(crate) struct Allowance {
    pool: Arc<AnonymousPool>,
    network: IpAddr,
    number: u64,
    network_turn: Arc<FairMutex<()>>,
    entrance: Arc<Entrance>,
    is_lifted: AtomicBool,
    requests: AtomicUsize,
    bytes: AtomicUsize,
    has_read_this_turn: AtomicBool,
    /// Cancelled when the allowance is used up. The connection should then finish its requests and close.
    pub spent: CancellationToken,
    dropped: CancellationToken,
}

/// A request's copy of its connection's [`Allowance::spent`].
#[derive(Clone)]
pub(crate) struct AllowanceSpent(pub CancellationToken);

/// An extension of each request on an anonymous connection, for a route that judges tokens itself.
#[derive(Clone)]
pub struct AnonymousConnection(Arc<Allowance>);

impl AnonymousConnection {
    pub(crate) fn of(allowance: &Arc<Allowance>) -> Option<Self> {
        (!allowance.is_lifted()).then(|| Self(allowance.clone()))
    }

    /// Lets a long response leave at full speed. No client owns the connection, so that response must close it.
    pub fn lift(&self) {
        self.0.lift();
    }
}

impl AnonymousPool {
    pub fn new(limit: usize, grace: Duration) -> Arc<Self> {
        Arc::new(Self { limit: limit.into(), grace, members: Mutex::default(), turn: FairMutex::default() })
    }

    /// Closes those that are then too many.
    pub fn set_limit(&self, limit: usize) {
        self.limit.store(limit, Relaxed);
        let mut members = self.members.lock();
        while members.count > limit
            && let Some(dropped) = members.displace_for(Ipv6Addr::UNSPECIFIED.into(), Duration::ZERO)
        {
            dropped.cancel();
        }
    }

    /// Admits a new connection, and returns its allowance. Returns `None` if there is no room.
    pub fn admit(self: &Arc<Self>, from: IpAddr) -> Option<Arc<Allowance>> {
        let (mut members, network) = (self.members.lock(), network_of(from));
        if members.count >= self.limit.load(Relaxed) {
            members.displace_for(network, self.grace)?.cancel();
        }
        members.count += 1;
        members.admitted += 1;
        let (number, dropped) = (members.admitted, CancellationToken::new());
        let ClientNetwork { turn, entrance, connections } = members.by_network.entry(network).or_default();
        connections.insert(number, (Instant::now(), dropped.clone()));
        Some(Arc::new(Allowance {
            pool: self.clone(),
            network,
            number,
            network_turn: turn.clone(),
            entrance: entrance.clone(),
            is_lifted: false.into(),
            requests: 0.into(),
            bytes: 0.into(),
            has_read_this_turn: false.into(),
            spent: CancellationToken::new(),
            dropped,
        }))
    }
}

impl PoolMembers {
    /// Takes out the oldest connection of the most crowded network, if it must give way to the newcomer.
    fn displace_for(&mut self, newcomer: IpAddr, grace: Duration) -> Option<CancellationToken> {
        let oldest = self.by_network.iter().filter_map(|(network, ClientNetwork { connections, .. })| {
            let (number, (came, _)) = connections.first_key_value()?;
            Some((Reverse(connections.len()), *number, *came, *network))
        });
        let (Reverse(most), number, came, network) = oldest.min()?;
        let with_newcomer = 1 + self.by_network.get(&newcomer).map_or(0, |it| it.connections.len());
        if most > with_newcomer || came.elapsed() >= grace { self.remove(network, number) } else { None }
    }

    fn remove(&mut self, network: IpAddr, number: u64) -> Option<CancellationToken> {
        let connections = &mut self.by_network.get_mut(&network)?.connections;
        let (_, removed) = connections.remove(&number)?;
        if connections.is_empty() {
            self.by_network.remove(&network);
        }
        self.count -= 1;
        Some(removed)
    }
}

/// Groups IPv6 addresses by /64, since one host commonly has a whole /64 to choose from.
fn network_of(address: IpAddr) -> IpAddr {
    match address.to_canonical() {
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
        address => address,
    }
}

impl Allowance {
    /// Removes the limits, because the connection has shown a credential.
    pub fn lift(&self) {
        if !self.is_lifted.swap(true, Relaxed) {
            self.pool.members.lock().remove(self.network, self.number);
        }
    }

    pub fn is_lifted(&self) -> bool {
        self.is_lifted.load(Relaxed)
    }

    /// Counts a request, and says whether to serve it.
    pub fn admits_request(&self) -> bool {
        if self.is_lifted() {
            return true;
        }
        let requests = self.requests.fetch_add(1, Relaxed) + 1;
        if requests >= REQUESTS_PER_CONNECTION {
            self.spent.cancel();
        }
        if requests >= 2 * REQUESTS_PER_CONNECTION {
            self.dropped.cancel();
        }
        !self.dropped.is_cancelled()
    }

    /// Runs all of the connection's work, and polls it only in its turns for as long as it is anonymous.
    pub async fn run(&self, connection: impl Future<Output = ()>) {
        let mut connection = pin!(connection);
        let has_ended = self.dropped.run_until_cancelled(self.run_in_turns(connection.as_mut())).await;
        if has_ended == Some(false) {
            connection.await;
        }
    }

    /// Returns whether the connection has ended. If not, it has shown a credential.
    async fn run_in_turns(&self, mut connection: Pin<&mut impl Future<Output = ()>>) -> bool {
        let wakeup = Arc::new(Wakeup::default());
        let waker = Waker::from(wakeup.clone());
        while !self.is_lifted() {
            let entering =
                if self.bytes.load(Relaxed) == 0 { Some(self.entrance.enter().await) } else { None };
            let network_turn = self.network_turn.lock().await;
            let mut worked = self.pool.turn.lock().await;
            if *worked >= WORK_BEFORE_REST {
                tokio::time::sleep(*worked * REST_FACTOR).await;
                *worked = Duration::ZERO;
            }
            self.has_read_this_turn.store(false, Relaxed);
            let began = thread_cpu_time();
            let has_ended = connection.as_mut().poll(&mut Context::from_waker(&waker)).is_ready();
            if self.is_lifted() {
                return has_ended;
            }
            *worked += thread_cpu_time() - began;
            if has_ended {
                return true;
            }
            drop((worked, network_turn, entering));
            wakeup.0.notified().await;
        }
        false
    }
}

impl Drop for Allowance {
    fn drop(&mut self) {
        self.pool.members.lock().remove(self.network, self.number);
    }
}

/// Turns are measured in CPU time. On a busy machine, elapsed time would make every turn look long.
fn thread_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}

#[derive(Default)]
struct Wakeup(Notify);

impl Wake for Wakeup {
    fn wake(self: Arc<Self>) {
        self.0.notify_one();
    }
}

/// A socket that is read only as far as its connection's allowance goes.
pub(crate) struct MeteredSocket {
    pub socket: ClientSocket,
    pub allowance: Arc<Allowance>,
    pub linger: Linger,
    pub drained: Arc<CancellationToken>,
}

impl AsyncRead for MeteredSocket {
    fn poll_read(self: Pin<&mut Self>, cx: &mut Context<'_>, buf: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        let Self { socket, allowance, drained, .. } = self.get_mut();
        if drained.is_cancelled() {
            return Poll::Pending;
        }
        if allowance.is_lifted() {
            return socket.get()?.poll_read(cx, buf);
        }
        if allowance.bytes.load(Relaxed) >= BYTES_PER_CONNECTION {
            allowance.spent.cancel();
            return Poll::Pending;
        }
        if allowance.has_read_this_turn.load(Relaxed) {
            // Asks for another turn as soon as there is more to read.
            if socket.poll_has_input(cx) {
                cx.waker().wake_by_ref();
            }
            return Poll::Pending;
        }
        let mut part = ReadBuf::new(buf.initialize_unfilled_to(buf.remaining().min(BYTES_PER_TURN)));
        ready!(socket.get()?.poll_read(cx, &mut part))?;
        let bytes = part.filled().len();
        buf.advance(bytes);
        allowance.bytes.fetch_add(bytes, Relaxed);
        allowance.has_read_this_turn.store(true, Relaxed);
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for MeteredSocket {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context<'_>, buf: &[u8]) -> Poll<io::Result<usize>> {
        self.socket.get()?.poll_write(cx, buf)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bufs: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.socket.get()?.poll_write_vectored(cx, bufs)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.socket.get()?.poll_flush(cx)
    }

    fn poll_shutdown(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        let Self { socket, linger, .. } = self.get_mut();
        ready!(socket.get()?.poll_shutdown(cx))?;
        linger.poll_discard(socket.get()?, cx)
    }
}

#[cfg(test)]
mod tests {
    use std::future::poll_fn;

    use super::*;

    fn admit(pool: &Arc<AnonymousPool>, address: &str) -> Arc<Allowance> {
        pool.admit(address.parse().unwrap()).unwrap()
    }

    /// Always has more to do, and uses a millisecond of CPU time in each of its turns.
    async fn busy(allowance: Arc<Allowance>, turns: Arc<AtomicUsize>) {
        let work = poll_fn(|cx| {
            let began = thread_cpu_time();
            while thread_cpu_time() - began < Duration::from_millis(1) {}
            turns.fetch_add(1, Relaxed);
            cx.waker().wake_by_ref();
            Poll::Pending
        });
        allowance.run(work).await;
    }

    #[tokio::test]
    async fn addresses_share_a_quarter_of_a_core_equally_however_many_connections_they_open() {
        let (pool, began) = (AnonymousPool::new(100, Duration::ZERO), Instant::now());
        let [crowded, alone] = [(); 2].map(|()| Arc::<AtomicUsize>::default());
        for host in 0..50 {
            tokio::spawn(busy(admit(&pool, &format!("2001:db8::{host}")), crowded.clone()));
        }
        tokio::spawn(busy(admit(&pool, "192.0.2.1"), alone.clone()));
        while alone.load(Relaxed) < 20 {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        let (crowded, alone) = (crowded.load(Relaxed), alone.load(Relaxed));
        assert!(crowded <= alone + 2, "{crowded} turns against {alone}");
        assert!(began.elapsed().as_millis() as usize >= 4 * (crowded + alone - 1));
    }

    #[tokio::test]
    async fn a_crowds_handshakes_finish_one_after_another_and_the_newest_first() {
        let (pool, turns) = (AnonymousPool::new(100, Duration::MAX), Arc::new(Mutex::new(Vec::new())));
        let handshake = |number: usize| {
            let (allowance, turns) = (admit(&pool, "192.0.2.1"), turns.clone());
            async move {
                let work = poll_fn(|cx| {
                    turns.lock().push(number);
                    cx.waker().wake_by_ref();
                    if allowance.bytes.fetch_add(1, Relaxed) < 3 { Poll::Pending } else { Poll::Ready(()) }
                });
                allowance.run(work).await
            }
        };
        let held = pool.turn.lock().await;
        let all = tokio::task::JoinSet::from_iter((0..50).map(handshake));
        tokio::task::yield_now().await;
        drop(held);
        all.join_all().await;

        let turns = turns.lock();
        let span = |number| {
            let is_its = |it: &usize| *it == number;
            (turns.iter().position(is_its).unwrap(), turns.iter().rposition(is_its).unwrap())
        };
        assert!((0..50).map(span).all(|(first, last)| last - first < 20), "{turns:?}");
        assert!(span(49).1 < span(1).0, "{turns:?}");
    }

    #[test]
    fn the_address_with_the_most_connections_loses_its_oldest() {
        let pool = AnonymousPool::new(3, Duration::ZERO);
        let known = admit(&pool, "192.0.2.2");
        known.lift();
        let all = ["192.0.2.1", "192.0.2.2", "192.0.2.2", "192.0.2.3"].map(|address| admit(&pool, address));
        assert_eq!(all.each_ref().map(|it| it.dropped.is_cancelled()), [false, true, false, false]);
        assert!(!known.dropped.is_cancelled());

        drop(all);
        let members = pool.members.lock();
        assert_eq!((members.count, members.by_network.len()), (0, 0));
    }

    #[test]
    fn within_its_grace_a_connection_gives_way_only_to_a_less_crowded_address() {
        let pool = AnonymousPool::new(3, Duration::MAX);
        let crowd = [(); 3].map(|()| admit(&pool, "192.0.2.1"));
        assert!(pool.admit("192.0.2.1".parse().unwrap()).is_none());
        let _other = admit(&pool, "192.0.2.2");
        assert!(pool.admit("192.0.2.2".parse().unwrap()).is_none());
        assert_eq!(crowd.each_ref().map(|it| it.dropped.is_cancelled()), [true, false, false]);
    }
}
