//! One bound on the memory of all connections together, however many clients there are.
//!
//! Everything that a connection makes the node keep is charged to it: its requests with their headers, their bodies and
//! responses, and its [backlog](crate::backlog). When the sum passes the limit, the client that holds the most loses its
//! largest connection. So a client that holds less than an equal share is never harmed. Refusing more would not do:
//! what a client has sent and does not read stays for as long as its connection.
//!
//! A connection on which a proxy carries several clients is *drained* first: it is no longer read, so it cannot grow, but the
//! requests that have arrived are answered. Those that are being drained hold the limit once more at most.
//!
//! The number of connections is shared out in the same way, so that there is always room for one more.

use std::time::{Duration, Instant};
use std::{cmp::Reverse, net::IpAddr, sync::Arc};

use hashbrown::HashMap;
use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;
use tollgate_flow::Holdings;
use tollgate_topology::ClientId;

/// Anybody can get connections closed, so not every one is logged.
const WARN_EVERY: Duration = Duration::from_secs(1);

#[derive(Clone)]
pub(crate) struct MemoryPool(Arc<Mutex<PoolState>>);

#[derive(Default)]
struct PoolState {
    limit: usize,
    /// The most connections that clients may own together.
    most_owned: usize,
    open: HashMap<u64, OpenConnection>,
    opened: u64,
    /// The sum over the open connections.
    open_bytes: usize,
    /// The bodies and responses of all connections, closed ones too, whose payments may still be undecided. The rest
    /// goes with its connection, and must not count here: no quota bounds it, so one client could have all others refused.
    payload_bytes: usize,
    /// What each connection that is being drained held when that began.
    draining: HashMap<u64, usize>,
    warned_at: Option<Instant>,
}

struct OpenConnection {
    /// All anonymous connections count as one client.
    owner: Option<ClientId>,
    /// Known only for a connection that has an owner.
    address: Option<IpAddr>,
    bytes: usize,
    is_shared: bool,
    evicted: CancellationToken,
    drained: Arc<CancellationToken>,
}

/// One connection's account in the pool.
#[derive(Clone)]
pub(crate) struct ConnectionMemory {
    pool: MemoryPool,
    number: u64,
    /// Cancelled once the connection is no longer read.
    pub drained: Arc<CancellationToken>,
}

/// Bytes that count against a connection until this is dropped.
pub(crate) struct Charge {
    memory: ConnectionMemory,
    bytes: usize,
    is_payload: bool,
}

/// A connection can be evicted until this is dropped.
pub(crate) struct Membership {
    pub memory: ConnectionMemory,
    pub evicted: CancellationToken,
}

impl MemoryPool {
    pub fn new(limit: usize) -> Self {
        Self(Arc::new(Mutex::new(PoolState { limit, ..PoolState::default() })))
    }

    /// Closes connections until the rest are within both.
    pub fn set_limits(&self, bytes: usize, most_owned: usize) {
        let mut state = self.0.lock();
        (state.limit, state.most_owned) = (bytes, most_owned);
        while state.open_bytes > bytes {
            state.evict();
        }
        while state.keep_to(most_owned, |_| true) {}
    }

    pub fn open(&self) -> Membership {
        let (mut state, evicted) = (self.0.lock(), CancellationToken::new());
        state.opened += 1;
        let memory = ConnectionMemory { pool: self.clone(), number: state.opened, drained: Arc::default() };
        let connection = OpenConnection {
            owner: None,
            address: None,
            bytes: 0,
            is_shared: false,
            evicted: evicted.clone(),
            drained: memory.drained.clone(),
        };
        state.open.insert(memory.number, connection);
        Membership { memory, evicted }
    }
}

impl PoolState {
    fn change(&mut self, charge: &Charge, after: usize) {
        let before = charge.bytes;
        if charge.is_payload {
            self.payload_bytes = self.payload_bytes - before + after;
        }
        if let Some(connection) = self.open.get_mut(&charge.memory.number) {
            connection.bytes = connection.bytes - before + after;
            self.open_bytes = self.open_bytes - before + after;
        }
        while self.open_bytes > self.limit {
            self.evict();
        }
    }

    fn evict(&mut self) {
        let by_client = Holdings::from_iter(self.open.values().map(|it| (it.owner, it.bytes)));
        let largest = self.open.iter().max_by_key(|(_, it)| (by_client.of(it.owner), it.bytes));
        let (&number, &OpenConnection { owner, bytes, is_shared, .. }) =
            largest.expect("some connection holds the bytes");
        if self.may_warn() {
            tracing::warn!(client = ?owner, bytes, "closing a connection, because clients hold too much memory");
        }
        let may_drain =
            self.draining.is_empty() || self.draining.values().sum::<usize>() + bytes <= self.limit;
        if is_shared && may_drain {
            self.draining.insert(number, bytes);
            self.remove(number).inspect(|connection| connection.drained.cancel());
        } else {
            self.close(number);
        }
    }

    /// If clients own more than `limit` of these connections, the one that has the most of them loses its oldest.
    /// Returns whether one did.
    fn keep_to(&mut self, limit: usize, is_counted: impl Fn(&OpenConnection) -> bool) -> bool {
        if self.open.len() <= limit {
            return false;
        }
        let mut by_client = HashMap::<_, (usize, Reverse<u64>)>::new();
        for (&number, connection) in self.open.iter().filter(|(_, it)| it.owner.is_some() && is_counted(it)) {
            let (count, oldest) = by_client.entry(connection.owner).or_insert((0, Reverse(number)));
            (*count, *oldest) = (*count + 1, Reverse(number).max(*oldest));
        }
        if by_client.values().map(|(count, _)| count).sum::<usize>() > limit
            && let Some((client, (_, Reverse(oldest)))) = by_client.into_iter().max_by_key(|(_, it)| *it)
        {
            if self.may_warn() {
                tracing::warn!(?client, "closing a connection, because clients have too many");
            }
            self.close(oldest);
            return true;
        }
        false
    }

    fn may_warn(&mut self) -> bool {
        let is_due = self.warned_at.is_none_or(|last| last.elapsed() >= WARN_EVERY);
        if is_due {
            self.warned_at = Some(Instant::now());
        }
        is_due
    }

    fn close(&mut self, number: u64) {
        self.draining.remove(&number);
        self.remove(number).inspect(|connection| connection.evicted.cancel());
    }

    fn remove(&mut self, number: u64) -> Option<OpenConnection> {
        self.open.remove(&number).inspect(|connection| self.open_bytes -= connection.bytes)
    }
}

impl ConnectionMemory {
    pub fn set_owner(&self, client: ClientId) {
        self.pool.0.lock().open.entry(self.number).and_modify(|it| it.owner = Some(client));
    }

    /// Call it once a second client has used the connection.
    pub fn set_shared(&self) {
        self.pool.0.lock().open.entry(self.number).and_modify(|it| it.is_shared = true);
    }

    /// Call it once the connection has an owner. It closes another if clients now own too many, in all or at this address.
    pub fn make_room(&self, address: IpAddr, limit_at_address: usize) {
        let mut state = self.pool.0.lock();
        state.open.entry(self.number).and_modify(|it| it.address = Some(address));
        state.keep_to(limit_at_address, |it| it.address == Some(address));
        let most_owned = state.most_owned;
        state.keep_to(most_owned, |_| true);
    }

    pub fn charge(&self, bytes: usize) -> Charge {
        let mut charge = Charge { memory: self.clone(), bytes: 0, is_payload: false };
        charge.grow_to(bytes);
        charge
    }

    /// An empty charge for bytes that may outlive the connection. A client's quota must bound them.
    pub fn payload_charge(&self) -> Charge {
        Charge { memory: self.clone(), bytes: 0, is_payload: true }
    }
}

impl Charge {
    pub fn memory(&self) -> &ConnectionMemory {
        &self.memory
    }

    pub fn grow_to(&mut self, bytes: usize) {
        if bytes > self.bytes {
            self.memory.pool.0.lock().change(self, bytes);
            self.bytes = bytes;
        }
    }

    /// Moves so many of its bytes into a new charge.
    pub fn split_off(&mut self, bytes: usize) -> Self {
        self.bytes -= bytes;
        Self { memory: self.memory.clone(), bytes, is_payload: self.is_payload }
    }

    /// False while closed connections have left so much behind that the pool holds twice its limit. That ends within
    /// seconds, as their payments are decided.
    pub fn may_grow(&self) -> bool {
        let state = self.memory.pool.0.lock();
        state.payload_bytes / 2 <= state.limit
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        if self.bytes > 0 {
            self.memory.pool.0.lock().change(self, 0);
        }
    }
}

impl Drop for Membership {
    fn drop(&mut self) {
        self.memory.pool.0.lock().close(self.memory.number);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn hold(pool: &MemoryPool, client: u32, bytes: usize) -> (Membership, Charge) {
        let member = pool.open();
        member.memory.set_owner(ClientId(client));
        let mut charge = member.memory.payload_charge();
        charge.grow_to(bytes);
        (member, charge)
    }

    #[test]
    fn the_client_that_holds_the_most_loses_its_largest_connection() {
        let pool = MemoryPool::new(100);
        let all =
            [(1, 40), (2, 20), (2, 25), (2, 10), (3, 10)].map(|(client, bytes)| hold(&pool, client, bytes));
        assert_eq!(all.each_ref().map(|it| it.0.evicted.is_cancelled()), [false, false, true, false, false]);

        drop(all);
        let state = pool.0.lock();
        assert_eq!((state.open.len(), state.open_bytes, state.payload_bytes), (0, 0, 0));
    }

    #[test]
    fn shared_connections_are_drained_while_those_together_are_within_the_limit() {
        let pool = MemoryPool::new(100);
        let _others = [1, 2, 3].map(|client| hold(&pool, client, 25));
        let overfill = || {
            let (member, mut charge) = hold(&pool, 4, 0);
            member.memory.set_shared();
            charge.grow_to(40);
            member
        };
        let fate = |it: &Membership| (it.memory.drained.is_cancelled(), it.evicted.is_cancelled());
        let shared = [(); 3].map(|()| overfill());
        assert_eq!(shared.each_ref().map(fate), [(true, false), (true, false), (false, true)]);
        drop(shared);
        assert_eq!(fate(&overfill()), (true, false));
    }

    #[test]
    fn a_client_that_holds_little_is_not_refused_for_what_others_have_left_behind() {
        let (pool, quota) = (MemoryPool::new(100), crate::quota::Quota::new(usize::MAX));
        let _left = Vec::from_iter((2..5).map(|client| hold(&pool, client, 80).1));
        let admin = pool.open();
        let mut request = quota.no_bytes_for(ClientId(1), &admin.memory);
        assert!(request.grow(10) && !request.grow(2 << 20));
    }

    /// An evicted connection keeps its backlog until its tasks next run, and one client can have hundreds in that state.
    #[test]
    fn the_backlogs_of_evicted_connections_get_nobody_refused() {
        let pool = MemoryPool::new(100);
        let (honest, charge) = hold(&pool, 1, 10);
        let _backlogs = [95; 3].map(|bytes| hold(&pool, 2, 0).0.memory.charge(bytes));
        assert!(!honest.evicted.is_cancelled() && charge.may_grow());
    }

    #[test]
    fn what_closed_connections_leave_behind_evicts_nobody_and_is_bounded_too() {
        let pool = MemoryPool::new(100);
        let (honest, charge) = hold(&pool, 1, 10);
        let mut left = Vec::from_iter((2..5).map(|client| hold(&pool, client, 80).1));
        assert!(!honest.evicted.is_cancelled() && !charge.may_grow());
        left.pop();
        assert!(charge.may_grow());
    }
}
