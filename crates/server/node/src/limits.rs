//! How a node divides up what its [host allows it](tollgate_process::limits).
//!
//! Storage ends the node if it cannot open a file or start a thread, so whatever others can make the node use has a share
//! that leaves room for storage.

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use tollgate_api::Limits;
use tollgate_process::limits as host;

use crate::config::{NodeConfig, Threads};

const LEAST_FILES: u64 = 1024;
/// The node stays within reach of its operator and a few clients, however many files it needs itself.
const LEAST_CONNECTIONS: u64 = 32;
/// A few more than storage, the archive, the log and the handshakes keep running.
const OTHER_THREADS: usize = 16;
/// The memory for unanswered requests, in units of `tollgate_flow::cost`: about 25,000 payments for each core.
const ROOM_PER_CORE: u64 = 16 << 20;
/// All the Claims of two payments of the widest kind.
const LEAST_PARKING_BYTES: usize = 2 << 20;

#[derive(Clone, Copy)]
pub struct MemoryLimit(Option<ByteSize>);

impl MemoryLimit {
    pub fn of(config: &NodeConfig) -> Self {
        Self(config.memory_limit)
    }

    /// The lower of the setting and the host's present limit. Zero if neither is known.
    pub fn bytes(self) -> u64 {
        match host::memory_bytes().min(self.0.map_or(u64::MAX, |limit| limit.as_u64())) {
            u64::MAX => 0,
            bytes => bytes,
        }
    }
}

/// Sizes the thread pools, or fails if the host allows too little for any node.
pub fn plan_threads(config: &NodeConfig) -> Result<Threads> {
    let (files, spare) = (host::files(), host::spare_threads());
    ensure!(
        files >= LEAST_FILES,
        "this process may have {files} open files, and a node needs {LEAST_FILES}. Raise the hard limit: \
         `LimitNOFILE`, or `ulimit -Hn`"
    );
    let cores = config.cores.or(std::thread::available_parallelism().ok()).map_or(1, usize::from);
    // As many again are for calls that block, and for storage's passing jobs.
    let needed = |it: &Threads| 2 * (it.lanes + it.signatures + it.network + it.api + OTHER_THREADS) as u64;
    (1..=cores).rev().map(|cores| config.threads(cores)).find(|it| needed(it) <= spare).with_context(|| {
        format!(
            "this process may start {spare} more threads, and this node needs {}. Raise the limit: `TasksMax`, \
             `--pids-limit`, or `ulimit -u`",
            needed(&config.threads(1))
        )
    })
}

/// A container may see many cores and have little memory.
pub fn admission_room(cores: usize, memory: MemoryLimit) -> u64 {
    let share = Some(memory.bytes() / 8).filter(|&bytes| bytes > 0).unwrap_or(u64::MAX);
    (ROOM_PER_CORE * cores as u64).min(share).max(2 * ROOM_PER_CORE)
}

/// The bytes of writes that one shard may keep parked, `at_most`. With its validator's call, its copies and its refusal, such a write
/// holds about ten times what the shard counts, and a node leads several shards.
pub fn parking_room(at_most: usize, memory: MemoryLimit) -> usize {
    let share = Some(memory.bytes() as usize / 256).filter(|&bytes| bytes > 0).unwrap_or(usize::MAX);
    share.max(LEAST_PARKING_BYTES).min(at_most)
}

/// The memory for the spools of one of the node's `lanes`, if the node knows how much it has.
pub fn spool_room(memory: MemoryLimit, lanes: usize) -> Option<u64> {
    Some(memory.bytes()).filter(|&bytes| bytes > 0).map(|bytes| bytes / 16 / lanes as u64)
}

/// Gives the public port's present limits, from the number of its connections.
pub fn of_clients(config: &NodeConfig) -> impl Fn(usize) -> Limits + use<> {
    let (memory, is_secure) = (MemoryLimit::of(config), config.secure);
    move |open| {
        let connections = connections(host::files(), host::spare_files(), open as u64);
        let usual = Limits::for_memory(memory.bytes()).with_connections(connections as usize);
        if is_secure {
            return usual;
        }
        // Without credentials all callers are one client, so the limits for each client are lifted.
        Limits {
            connections_per_client: usual.connections,
            requests_per_client: usize::MAX,
            streams_per_client: usual.connections,
            feeds_per_client: usual.feeds,
            stream_buffer_bytes_per_client: usize::MAX,
            body_bytes_per_client: usize::MAX,
            response_bytes_per_client: usize::MAX,
            ..usual
        }
    }
}

/// Clients get three eighths of the files, and give way when less than a quarter would be spare.
fn connections(files: u64, spare: u64, open: u64) -> u64 {
    spare.saturating_add(open).saturating_sub(files / 4).min(files / 8 * 3).max(LEAST_CONNECTIONS)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn clients_give_way_as_the_node_needs_more_files_itself() {
        let beside = |own: u64, open: u64| connections(1024, 1024 - own - open, open);
        assert_eq!([beside(60, 0), beside(60, 384), beside(500, 384), beside(900, 100)], [384, 384, 268, 32]);
    }

    #[test]
    fn a_shard_parks_less_on_a_small_node() {
        let rooms = [1, 512, 1024].map(|mib| {
            let config = NodeConfig { memory_limit: Some(ByteSize::mib(mib)), ..NodeConfig::default() };
            config.lane_tuning(&config.threads(4)).ledger.max_parked_bytes
        });
        assert_eq!(rooms, [2 << 20, 2 << 20, 4 << 20]);
    }

    #[test]
    fn all_spools_together_get_a_sixteenth_of_the_memory() {
        let config = NodeConfig { memory_limit: Some(ByteSize::mib(512)), ..NodeConfig::default() };
        let threads = Threads { lanes: 4, ..config.threads(16) };
        assert_eq!(config.lane_tuning(&threads).spools_bytes, Some(8 << 20));
    }

    #[test]
    fn many_cores_do_not_let_requests_fill_a_small_memory() {
        assert_eq!(admission_room(64, MemoryLimit(Some(ByteSize::mib(512)))), 64 << 20);
    }
}
