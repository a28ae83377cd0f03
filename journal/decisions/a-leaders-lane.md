# What a payment costs in a team leader's lane

Subject: Speed

- **Decision:** A leader screens ordinary writes where they lie in their message, two nodes exchange one bundle of requests a turn, and Claims are quiet. A lane's scans stay cheap when it is slow.
- **Status:** In use. These are stages 2 to 4 of [the plan for whole batches](whole-batches.md#the-stages-that-remain). Stage 6 is not built, since real machines show that it could gain only about 1%.
- **Key figure:** On 54 simulated nodes a payment takes 0.52 messages of requests and replies, where it took 1.93. The leader's lane takes about 13% less. We aimed at half.
- **What lost:** On their estimates: packing requests into fewer bytes, logging writes unscreened, and a validator with no attempt.

## The problem

One node now leads all the shards of its team, on one thread, and relays all that its followers send. On 63 two-core machines at 300,000 a second, such a lane took 0.45 of a core and relayed 42,000 messages a second.

## How we measured

[`lane_cost`](../../crates/testing/sim/examples/lane_cost/main.rs) now runs 18 teams on a beat, with clients that route, and gives the CPU time of leaders and of followers apart. It names its thread after the role,
so `perf` can tell them apart too. It has no sockets, TLS or real history. The machine was a shared Zen 5 with no instruction counters and a load average of 30 to 150, and one build took anything from 3.8 to 8.6 µs.
So the two builds of each row ran at once on one core, and on two cores, whose figures a cell gives. **A row compares only with itself.** No change here was timed by itself on separate machines.

| µs a payment | leader, before | after | both followers, before | after | messages |
| --- | --- | --- | --- | --- | --- |
| Quiet Claims | 5.41, 5.56 | 5.29, 5.31 | 5.69, 5.89 | 5.44, 5.65 | 1.93 → 1.48 |
| Screening in place | 4.46, 4.43 | 4.05, 4.08 | 4.79, 4.70 | 4.81, 4.86 | |
| Bundles, and room for 32 replies | 5.15, 5.09 | 5.12, 5.04 | 5.91, 5.79 | 5.95, 5.96 | 1.48 → 0.52 |
| Short names in the order of Commits; version 1's assets inlined | 5.01, 5.00 | 4.98, 4.94 | 5.84, 5.87 | 5.78, 5.79 | |
| Cheaper scans, on 18 nodes | 6.18, 5.42 | 6.13, 5.33 | 6.47, 5.73 | 6.45, 5.67 | |
| the same, with each request and reply 120 ms late | 6.48, 7.05 | 6.34, 7.10 | 10.99, 11.65 | 9.91, 11.27 | |
| One shard for each team, and not three (a setting) | 4.41, 3.81 | 3.88, 3.40 | 5.32, 4.69 | 5.00, 4.48 | |

Screening in place was measured before it also looked each coin up first, as the general path does. Bundles save nothing in this program, which has no mesh. What they are for is the relay's work on each message, which we did not measure by itself.
A payment still puts about 1,850 bytes on the links, where it put 2,000: 1,015 of requests, 813 of replication and 21 of replies.

## The roofline

| a leader's lane, µs a payment | |
| --- | --- |
| The estimated floor for screening, one apply, history, Raft and copies, with warm caches | 3.1 |
| `lane_cost` now, in its quietest run | 3.8 |
| The same parts on a two-core Zen 4, with `gateways` at 400,000 a second: ledger, coins, lane, payments, history and allocator | 10.3 |
| The rest of that lane: the kernel 6.4, copies 2.6, TLS, the mesh and others | 15.4 |

So the code is near its floor in instructions, and the real lane takes nearly three times as long for it. We take that for caches and TLBs that other threads and other guests empty between turns.
Its profile is flat: after `memmove`, none of our functions has 3% of the lane. Three fifths of the lane are outside the code that these stages change.

## Why so

**One judge.** The quick path queues a write only if its coins are free, no other write has named them, and the shard's own judge and the leader's own refusals have nothing against it. Otherwise it changes nothing, and
the write is decoded and screened as before. It can give no reply. It left the simulator's fingerprint as it was on 40 seeds, before the extra look-up was added, and the claim protocol's model needed no new rule.
The model drives the new table of Offers.

**An Offer stays in its message.** That keeps the whole packet, which counts against the mesh's room for input. So an Offer that has waited for 50 to 150 ms is copied.

**Bundles are only for clusters with team leaders,** whose nodes have one lane. A sender need not know the receiver's lanes: the first part's lane passes on the parts of others. Settles wait up to 10 ms for an urgent request,
which halves a follower's bundles. A bundle counts as a burst from 96 KiB, and not from 16, since a follower sends its leader 36 KiB in every beat at 500,000 a second. A congested link takes it apart, as it does any batch.

**Slowness must not be dear.** When 63 machines collapsed, the validator's scans were a quarter of a follower's lane, and look-ups of contested and awaited coins a tenth of a leader's. Now:

- A call that is singled out keeps its request in a box, so a scan reads less. A new route singles out only the calls that it affects, and a tick visits a slow task only if it has moved or is due.
  Those last two change the course of a seed. The rest left the fingerprint of 30 seeds as it was.
- A filter of 16 KiB stands before the maps of contested coins, IDs compare by their first word, and the Offers are scanned once a tick at most.

`lane_cost` has no contests, elections or backlog, so its last rows show little of this. We have not profiled an overloaded cluster since.

## Coins at the real size

A node of the full ledger holds 110 million coins. In [the table's example](../../crates/core/coins/examples/table.rs), spending one coin and creating one took 157 ns among 300,000 coins, 228 among 40 million and 353 among 110 million,
in single runs on the busy machine. That pair has four dependent misses, so prefetching and huge pages hide most of them. The full size adds at most 0.45 µs a payment to each replica.

A checkpoint's capture runs on the lane, and copied each part into fresh memory before it packed it. It now packs as it reads. Ten million coins took 55 ms against 103, and the longest step 0.35 ms against 5.8, in one run of both on one core.

## Wrong guesses, and what we did not build

- **That bytes were the network's cost.** Packing requests as the log does would save about 15% of a leader's bytes. But a regression over 249 samples of real nodes gave the CPU outside the process as 81 µs for each packet in or out,
  and nothing for a byte. Bytes do cost copies inside the lane, of which that packing would save about 0.5 µs, and add its own work.
- **That the validator was worth a redesign.** It takes 0.03 of a core on a follower whose machine is about 1.3 busy. A row in place of an attempt might halve that, and would write the start and the end of the protocol twice.
- **That the quick path could simply ask the judge.** A write that failed was then judged twice, with twice the reads of the history. Three tests of a turn's work caught that.
- **That the directory would tell every leader of a new one.** A leader sends other teams only grants, to which no reply is owed. While the directory was silent, it sent them to a dead node for good, and with quiet Claims p99 stayed at 138 ms
  against 42 in the simulator. It now [asks](whole-batches.md#in-detail-quiet-writes).
- **That a new kind of message concerns only its readers.** The simulator's processor charged a bundle by its bytes, so for a while its tests of overload passed with no overload.
- **Logging ordinary writes unscreened** would save a tag and a look-up for each input. But then anybody could fill the log with payments of coins that do not exist.

## Checks

The simulator's usual seeds and attacks passed with all these changes, and it still catches the 16 planted bugs of claims, calls and checksums that we ran. The scenarios `team-leaders` and `relays` passed once each,
and so did `rolling-upgrade` from deabbc1e on nine small nodes.

One test of [rivals on slow disks](../open-bugs/rivals-on-slow-disks.md) failed meanwhile: seed 3 of its eight took 11.5 s. Of 48 seeds, six passed 10 s, the same six without the new probes, and seven without quiet Claims.
So we take it for that open bug, which a change of a seed's course can bring into the first eight. We did not find which change did. The cause of that seed is [now fixed](../open-bugs/rivals-on-slow-disks.md#favourites-that-gave-up-too-soon).

The test that a leader proposes no entry which cannot be read now gives its misshapen payment straight to the queue. A leader takes only encoded requests, and drops that one as it reads it.

## What is left

1. One shard for each team, as the default on small machines. It is the largest gain in the table.
2. The copies between the socket and the lane. Each byte that arrives is copied three times, two of them inside rustls.
3. A leader unpacks each entry twice: once to prove it before it is logged, and once to apply it. The first is about 3% of `lane_cost`.
4. A slow cluster still doubles its followers' cost, since a call that is 150 ms old is decoded and given a record of its own.
