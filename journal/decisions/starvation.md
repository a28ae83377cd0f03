# Keeping doomed payments from starving a valid one

Subject: Claims and rivals

- **Decision:** A coin that two payments want goes only to one that has just passed a dry run of all its writes, oldest first.
- **Status:** In use since 2ed1549. It was not enough on a slow log: see [slow-contests.md](slow-contests.md).
- **Key figure:** Behind 300 rivals that could never win, a valid spend was still undecided after 37 s. It now takes under a second.
- **What lost:** Priority for the lower payment ID, and a dry run before every second attempt (c3d9e3c), which slowed a chain
  fivefold after a failover.

## The problem

Promise 3 says that claims end within 10 s. Every *ticket* did, and yet an outside client found two ways to keep a coin from its owner
on a healthy cluster.

1. **Resending.** A payment spends a coin and the output of a parent that never comes. Each copy adds a ticket to the claim, and the resolver
   removes tickets one by one as they age, so the claim never ends. The owner cannot cancel, although the protocol says how to.
2. **Doomed rivals.** Each spends the coin and another that is already spent. A payment that had met a holder claimed that coin first and alone,
   so it learnt of its other input only once it held the coin. The rivals were disposed of at only 1.4 a second, which is one for
   each 700 ms wait of the resolver.

Both have one cause: a payment could take a wanted coin before anybody had looked at its other inputs.

Two answers were also untrue. An attempt that reached its deadline said `no_majority` by default, even if it had only waited for a parent or a coin. And
the protocol promised that signatures are checked before inputs, while a node rejects a rival for a coin that it knows to be spent without checking them.

## Why our tests missed it

- **They measured the mechanism and not the promise.** The metric, and so the alert and the chaos watcher, took the age of the oldest ticket. Under
  resending no ticket is old.
- **Both checkers excused a claim while its client was still there.** The simulator started its 10 s once the clients had gone quiet, and the chaos checker
  restarted them at each submission of a rival. We had read the promise as being about clients that vanish, and never asked about one that stays.
- **Our clients were polite.** They sent one copy at a time, and the simulator's set a payment aside once its parent was called unseen.
- **Our rivals could all win.** In storms and rings the first holder is accepted, and that answers everybody else at once.
- **Nothing judged the reason of a `retry`,** other than `parent_unseen`. The checker even allowed `input_spent` for a forgery, so we knew that
  behaviour and had not compared it with the document.

Now the age belongs to the claim, and runs on while requests wait for a coin that changes hands. The chaos checker also counts a payment's
unbroken run of refusals. The simulator's mix has eager resending and doomed rivals, and each run ends with a contest that the owner must win in
10 s with nobody told `no_majority`. The scenario `starvation` does the same to real processes.

## Options

| option | why not |
| --- | --- |
| Resolve a whole claim by its age | Needed, but the next copy takes the coin again, and it does nothing about rivals. |
| Serve waiters in order | A valid spend still waits for every doomed one ahead of it, and their number has no bound. |
| Remember the IDs of payments that failed | A new nonce makes a new ID. |
| Look at all inputs before every claim | A further round trip for each payment between shards, though few ever meet a rival. |
| A dry run before every attempt but the first (c3d9e3c) | It slowed chains, as below. |
| **A dry run once a payment has met a rival** (2ed1549) | |

Only the last two were built. Wait-die now orders payments by age, as in the literature, since a sender can try nonces until its ID is low.

| one run each, on a crowded machine | before (37c286d) | c3d9e3c | 2ed1549 |
| --- | --- | --- | --- |
| a cancellation, while the orphan is resent twice a second for 25 s | 25.6 s | 0.8 s | 0.8 s |
| a spend behind 300 doomed rivals | over 37 s | 0.7 s | 0.1 s |
| `starvation`: valid spends accepted within 10 s | 3 of 6 | 12 of 12 | 12 of 12, the slowest in 161 ms |
| simulator seeds that fail | 48 of 200 | 0 of 4,000 | 0 of 3,000 |
| `sweep-chain`: from the leader's kill until the chain is done | 4.2 and 4.5 s | **25.7 s** | 4.6 s |
| `conflict-rings`: the slowest payment | 439 and 522 ms | **1,109 ms** | 557 ms |

The scenarios ran with `--capacity 4000 --hot-rate 10000 --seconds 4` or a little less, and the figures were taken before these commits were rebased.
With the rule for contested coins switched off (the planted bug `trust-rivals`), 12 of 200 seeds fail.

At 41a5400, on a 32-core EPYC, [one run](../../results/chaos/hostile-and-starvation-41a5400.jsonl) of `tollgate-chaos --scenario starvation --seed 1 --capacity 100000 --seconds 15`
met every aim. All 30 valid spends were accepted, the slowest in 142 ms. Other clients lost no payment, and their p99 was 32 ms, against 33 ms when quiet.

## What we got wrong

**A payment is not its own rival.** At first a second ticket contested the coin, and any restart began with a dry run. A dry run waits until the parent is proposed,
and only then are claims sent. So when a client sent a chain again after a failover, the chain advanced by one link for each round of Raft. No answer was wrong and every test passed:
we saw it only in the timeline of a run beside the old code.

**Seniority was noted too early,** when a claim was queued. The release of the same payment's previous claim could be applied after that and wipe the note.
Then both members of a ring took themselves for the senior, and waited until the resolver broke it after 700 ms.

**For a contested coin, a copy is a rival after all.** In seed 3000491 (at 94e47d3) the owner resent three valid spends of the same coins some 200 times a second each,
to shards whose logs took about 150 writes a second. The doomed rivals played almost no part. A released coin went to *every* waiting copy of the senior payment, past the
limit on the queue, and each copy cost a Claim and a Release. The logs ran 700 ms behind, so the resolver aborted each ticket before it had all its coins, and in 10 s
no Commit was logged. Now a contested coin takes one Claim at a time, goes to the senior attempt alone, and a junior copy waits like any rival.

We measured this with the simulator changed for the purpose: 2,000 seeds, each with one entry of 300 bytes in flight, a log of 18 to 30 ms, and copies every 5 to 12 ms.

| | runs over 10 s | p99 of the others | their slowest |
| --- | --- | --- | --- |
| before | 6 | 2.4 s | 9.3 s |
| only one Claim at a time | 23 | 4.5 s | 9.9 s |
| and a released coin goes to one attempt | 2 | 2.1 s | 8.0 s |
| and junior copies wait | 1 | 1.6 s | 5.0 s |
| **and the senior is evicted last** | 0 | 0.9 s | 1.4 s |

The last row is a second cause. When a leader had no room for more waiting requests it evicted the oldest, which are the ones that wait-die needs to win.

Seed 4069056 (at 41a5400) was another such run, with the simulator's smallest queue and least room for waiting requests, and a resolver that starts after 250 ms. With those
settings forced as well, 8 of 2,000 runs took over 10 s without the fix (b63dc04). With it none did, and the slowest took 1.7 s.

## The two untrue answers

A request now tells the shard how long it may wait, so `parent_unseen` or `input_held` comes back before the deadline. At the deadline the validator says
`no_majority` only if the shard has been silent for half a second, probes included.

For the order of rejections we changed the document. To check the signatures of every rival for a spent coin would make a storm as expensive as valid
payments, and either code is final for those bytes.

## What is still open

- A first attempt is trusted with a coin that nobody else wants. If its home then loses its majority, the coin stays held until that returns.
- A chain whose other inputs are all fought over by rivals still advances by one link a round.
- Seniority lasts for one submission, and comes from validators' clocks. Among valid rivals somebody wins, but no particular one is sure to.
- A shard that is starved of CPU for half a second looks like one with no majority.
