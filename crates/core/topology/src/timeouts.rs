//! The timeouts of Raft, the claim protocol and the validator that depend on each other.
//!
//! None of them bears on safety: a wrong value costs time or causes retries, but never spends a coin twice.
//! They decide whether claims are cleaned up within [`CLAIM_LIMIT`]. Their relations are asserted at the end
//! of this file, so a change that breaks one does not compile.
//!
//! Some are only the defaults of a tuning struct, and the assertions do not cover other values that a test
//! sets there. A timeout that depends on no other stays beside the code that uses it.

use std::time::Duration;

/// The promise to clients: this long after a failure, a payment's claims have been settled or released.
/// While a shard that the payment needs has no majority, the time runs from the majority's return.
pub const CLAIM_LIMIT: Duration = Duration::from_secs(10);

// Raft.

/// The unit in which Raft counts time.
pub const RAFT_TICK: Duration = Duration::from_millis(50);
/// A leader sends heartbeats at intervals of this many ticks.
pub const HEARTBEAT_TICKS: usize = 2;
/// A follower stands for election after hearing no leader for this many ticks, or for two thirds of them if that leader has been
/// steady. If that election fails, it waits between 1 and 1.5 times as long.
pub const ELECTION_TICKS: usize = 14;

// A shard's leader.

/// The longest that a leader parks a request which waits for a coin or for a parent payment.
pub const PARK_LIMIT: Duration = Duration::from_secs(2);
/// How long a dry run or a first attempt waits for a coin whose holder it cannot outrank.
pub const GIVE_WAY_AFTER: Duration = Duration::from_millis(200);
/// On a slow log, a Claim of a contested coin waits this long for a more senior one before it is queued.
pub const FAVOURITE_PAUSE: Duration = Duration::from_millis(20);
/// A home keeps an Offer for this long. A validator whose claims take longer sends the whole Commit again.
pub const OFFER_LIFE: Duration = Duration::from_secs(1);
/// A leader tells a validator of a quiet Claim's grant at its first tick this long after the Claim came, unless the claim is settled by then.
pub const QUIET_FOR: Duration = Duration::from_millis(60);
/// When a claim is this old, the leader has the payment's home decide whether to settle or release it.
pub const RESOLVE_AFTER: Duration = Duration::from_secs(3);
/// Replaces [`RESOLVE_AFTER`] while another request is waiting for the claimed coin. If the holder's dry run
/// met a slow log, it runs from the holder's last renewal.
pub const RESOLVE_AWAITED_AFTER: Duration = Duration::from_millis(700);
/// When a claim is this old, followers resolve it too, since the leader may be unable to reach the home.
pub const FOLLOWER_RESOLVES_AFTER: Duration = Duration::from_secs(5);
/// A follower does so only this often, since it may be behind and see claims that have ended.
pub const FOLLOWER_RESOLVE_INTERVAL: Duration = Duration::from_secs(1);
/// A copy that has taken over its payment's overdue claim has this long to hear its other grants. Nobody resolves its ticket sooner, unless
/// its renewals stop.
pub const TIME_TO_TAKE_OVER: Duration = Duration::from_millis(1500);
/// How often a validator renews the claims of attempts whose dry runs met a slow log.
pub const RENEW_INTERVAL: Duration = Duration::from_millis(100);
/// A leader whose log has applied nothing for this long, though writes are waiting, says in dry runs that it is slow.
pub const LOG_SLOW_AFTER: Duration = Duration::from_millis(100);
/// It goes on saying so for this long.
pub const LOG_SLOW_FOR: Duration = Duration::from_secs(5);
/// Where a write takes longer than this, a log counts as slow from the start, and first attempts begin with a dry run.
pub const VERY_SLOW_WRITE: Duration = Duration::from_millis(400);
/// A leader whose log has applied nothing for this long refuses dry runs.
pub const LOG_HUNG_AFTER: Duration = Duration::from_millis(1500);
/// How often a replica checks the ages of its claims.
pub const CLAIM_SCAN_INTERVAL: Duration = Duration::from_millis(100);

// Ledger time.

/// A shard that has nothing else to log logs the time at this interval, so that its watermark moves.
pub const IDLE_TIME_INTERVAL: Duration = Duration::from_secs(5);
/// Ledger time runs at most this many times as fast as its leader's monotonic clock.
pub const LEDGER_TIME_SPEED: u32 = 10;
/// The most that ledger time gains at one reading of the clocks, however long ago the last one was.
pub const LONGEST_TIME_STEP: Duration = Duration::from_secs(5);
/// How much further ahead than usual a payment may expire, at most, while the voters that answer disagree on the time.
pub const MOST_CLOCK_DOUBT: Duration = Duration::from_secs(3600);
/// A home takes no timestamp from another shard that is further than this past all its clocks. It is less than the default lifetime.
pub const MOST_BORROWED_LEAD: Duration = Duration::from_secs(240);
/// What `max_lifetime_s` has beyond this is added to that lead.
pub const USUAL_MAX_LIFETIME: Duration = Duration::from_secs(3600);
/// A leader counts a voter's wall clock for this long after it last heard from it.
pub const CLOCK_READING_LIFE: Duration = Duration::from_secs(2);
/// A leader that has seen its own clock jump ahead does not follow any such clock for this long. One that has just started
/// doubts a gap that is longer than this.
pub const DOUBT_JUMP_FOR: Duration = Duration::from_secs(600);
/// Clocks that are right differ by less than this.
pub const CLOCK_TOLERANCE: Duration = Duration::from_secs(10);
/// Clocks that are further ahead of ledger time than this have jumped, unless the shard has been stopped.
pub const CLOCK_JUMP: Duration = Duration::from_secs(60);
/// A clock agrees with ledger time if it is this near. That allows for an idle shard, an election and a late message.
pub const CLOCK_AGREEMENT: Duration = Duration::from_secs(30);
/// For this long, a silent voter's clock still shows that the others have jumped.
pub const CLOCK_MEMORY: Duration = Duration::from_secs(3600);

// A validator's requests.

/// A validator answers a client request within this time, if only with `retry`.
pub const REQUEST_DEADLINE: Duration = Duration::from_secs(3);
/// A payment waits this long at most for room at congested shards. Its attempt then has its whole time, even if the client is answered first.
pub const LONGEST_WAIT_IN_LINE: Duration = Duration::from_millis(1500);
/// A status query waits this long instead, unless its shard is down. Load may make the answer late, but must not refuse it.
pub const STATUS_DEADLINE: Duration = Duration::from_secs(30);
/// An attempt whose dry run met a slow log may go on for this long after its client has been told to retry.
pub const TIME_TO_FINISH: Duration = Duration::from_secs(3);
/// It then waits for no rival. But while its shards answer, it has this much longer for the writes that are already in their logs.
pub const TIME_FOR_LAST_WRITE: Duration = Duration::from_secs(2);
/// A shard is told to stop waiting this long before the deadline, so that the client learns what it waited for.
pub const TIME_FOR_REPLY: Duration = Duration::from_millis(300);
/// A request to a shard is sent again if it has had no final reply for this long.
pub const RESEND_AFTER: Duration = Duration::from_secs(1);
/// Replaces [`RESEND_AFTER`] once the shard has said that the request is waiting for a parent payment.
pub const RESEND_ORPHAN_AFTER: Duration = Duration::from_millis(2500);

// A validator's view of a shard that owes it replies and has sent none.

/// After this much silence, the validator asks the shard's members who leads.
pub const SUSPECT_AFTER: Duration = Duration::from_millis(200);
/// After this much silence, a request that runs out of time reports that the shard has no majority.
/// A healthy shard transfers its leadership in less.
pub const UNREACHABLE_AFTER: Duration = Duration::from_millis(500);
/// After this much silence a dead leader would have been replaced. If the members still name it, the fault is
/// in the network between it and the validator, which then takes a detour: it sends by way of a follower.
pub const DETOUR_AFTER: Duration = Duration::from_millis(1200);
/// A detour is given this long before another is tried. The direct route is probed at the same interval.
pub const DETOUR_TRIAL: Duration = Duration::from_millis(500);
/// After this much silence, new work for the shard is refused, so that it cannot crowd out other work.
pub const DOWN_AFTER: Duration = Duration::from_secs(2);

/// How long after its start a leader doubts that its shard is this far behind the clocks.
pub fn doubt_after_start(gap: Duration) -> Duration {
    if gap > DOUBT_JUMP_FOR { DOUBT_JUMP_FOR.min(gap / LEDGER_TIME_SPEED) } else { Duration::ZERO }
}

const _: () = {
    const fn ms(duration: Duration) -> u128 {
        duration.as_millis()
    }
    let heartbeat = ms(RAFT_TICK) * HEARTBEAT_TICKS as u128;
    let shortest_election = ms(RAFT_TICK) * ELECTION_TICKS as u128;
    let longest_election = shortest_election * 3 / 2;

    assert!(5 * heartbeat <= shortest_election, "a few lost heartbeats must not start an election");
    assert!(ms(SUSPECT_AFTER) < shortest_election, "validators must be probing when a new leader is elected");
    assert!(ms(SUSPECT_AFTER) < ms(UNREACHABLE_AFTER), "a shard must be probed before it is blamed");
    assert!(ms(UNREACHABLE_AFTER) < ms(DOWN_AFTER), "a shard that is down must also count as unreachable");
    assert!(longest_election < ms(DETOUR_AFTER), "a dead leader must be replaced before a detour is tried");
    assert!(ms(DETOUR_AFTER) + ms(DETOUR_TRIAL) < ms(DOWN_AFTER), "a detour must be tried before giving up");
    assert!(ms(DOWN_AFTER) < ms(REQUEST_DEADLINE), "work for a dead shard must be refused before it expires");
    assert!(ms(LONGEST_WAIT_IN_LINE) < ms(REQUEST_DEADLINE), "a payment in line must be answered in time");

    assert!(
        ms(QUIET_FOR) + ms(RAFT_TICK) < ms(SUSPECT_AFTER),
        "a leader that keeps a grant to itself must not seem silent"
    );
    assert!(
        ms(GIVE_WAY_AFTER) < ms(RESOLVE_AWAITED_AFTER),
        "wait-die must end a deadlock before an abort does"
    );
    assert!(
        ms(RESOLVE_AWAITED_AFTER) + ms(CLAIM_SCAN_INTERVAL) < ms(RESEND_AFTER),
        "an abandoned claim must be noticed before the request that waits for it is sent again"
    );
    assert!(
        3 * (ms(LOG_SLOW_AFTER) + 2 * ms(RAFT_TICK)) <= ms(RESOLVE_AWAITED_AFTER),
        "on a log that does not count as slow, a holder must be able to commit before it is aborted"
    );
    assert!(
        5 * ms(RENEW_INTERVAL) <= ms(RESOLVE_AWAITED_AFTER),
        "a few lost renewals must not abort a holder"
    );
    assert!(ms(RESEND_AFTER) < ms(PARK_LIMIT), "a request must be able to outwait an abandoned claim");
    assert!(
        ms(PARK_LIMIT) < ms(RESEND_ORPHAN_AFTER),
        "a request must not be resent while it awaits a parent"
    );
    assert!(ms(RESEND_ORPHAN_AFTER) < ms(REQUEST_DEADLINE), "a lost reply must leave time for a resend");
    assert!(ms(PARK_LIMIT) + ms(TIME_FOR_REPLY) <= ms(REQUEST_DEADLINE), "a full wait must fit the deadline");
    assert!(
        ms(REQUEST_DEADLINE) <= ms(RESOLVE_AFTER),
        "a live attempt that blocks nobody must not be aborted"
    );

    assert!(
        ms(REQUEST_DEADLINE) + ms(TIME_TO_FINISH) + ms(RESOLVE_AFTER) < ms(CLAIM_LIMIT),
        "even an attempt's last claim must be resolved within the promised time"
    );
    assert!(
        ms(TIME_FOR_LAST_WRITE) < ms(RESOLVE_AFTER),
        "an attempt must not wait for a write for longer than its last claim may last"
    );

    assert!(5 * heartbeat <= ms(CLOCK_READING_LIFE), "a few lost heartbeats must not stop ledger time");
    assert!(
        ms(RAFT_TICK) * LEDGER_TIME_SPEED as u128 <= ms(LONGEST_TIME_STEP),
        "ledger time must be able to reach its full speed"
    );

    // A budget, not a proof: the claim grows old and is noticed, its shard and the home each elect a leader,
    // the home is reached by a detour, and both the Abort and the Settle or Release have to be repeated.
    let noticed = ms(RESOLVE_AFTER) + ms(CLAIM_SCAN_INTERVAL);
    let resolved = noticed + 2 * longest_election + ms(DETOUR_AFTER) + 2 * ms(RESEND_AFTER);
    assert!(resolved < ms(CLAIM_LIMIT), "an abandoned claim must be resolved within the promised time");

    assert!(ms(TIME_TO_TAKE_OVER) < ms(RESOLVE_AFTER), "a claim that is taken over must not begin anew");
    assert!(noticed + ms(DETOUR_AFTER) < ms(FOLLOWER_RESOLVES_AFTER), "a leader must get its turn first");
    assert!(
        ms(FOLLOWER_RESOLVES_AFTER) + 3 * ms(FOLLOWER_RESOLVE_INTERVAL) + ms(DETOUR_AFTER) < ms(CLAIM_LIMIT),
        "a follower must have several tries within the promised time"
    );
};
