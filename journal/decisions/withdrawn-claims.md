# Rivals that never finished on slow disks

Subject: Claims and rivals

- **Decision:** On a slow log, an attempt that gives way withdraws its waiting Claims, and its dry run waits until the holder is done. No new ticket joins a stale claim, even behind a queued one.
- **Status:** In use. The schedule `slowclaims` [still failed](#the-verdict-on-the-schedule), on a figure that is not promised. It [now judges one payment's claims](independent-checks.md#what-slowclaims-judges), which are at the limit.
- **Key figure:** With writes of 600 ms, some contest had no winner after 10 s in 45 of 200 seeds of the attack `slow-rivals`. Now none does in 1,000.
- **What lost:** More time for the senior attempt, and releasing a Claim before it is granted.

## The problem

After [elections on slow disks](slow-elections.md) were fixed, `slowclaims` still read 14.3 s from `oldest_claim_s`. Its record showed groups of two to four valid rivals, each resent about twice a second,
that were all told `input_held` until the disks were made quick again. That was with syncs of 250 ms, when a payment without a rival took about a second.

## The causes

The attack `slow-rivals` has such groups and slow disks, and no dead node. Some contests lasted for over 30 s. We printed every reply that one of them heard.

1. **The coins were held by tickets that had already given up.** An attempt asks for all its coins at once, and gives way as soon as one is refused. Its other Claims stayed parked, and were granted
   in their turn. Each then held a coin for two writes, its own and the Release. Meanwhile the senior attempt ran out of time. Now the validator sends `Withdraw`, which only takes a request out of the leader's memory.
2. **Juniors came back every 200 ms.** That wait in the dry run was chosen for a holder on a quick log. On a slow one it now lasts for up to 2 s, and a queued Claim counts as a holder.
3. **Resending could prolong a claim without limit.** We found this one in the log of a real run, where one payment with a missing parent held a coin for 9.5 s. A Claim was taken for a copy, and let in,
   whenever another of the same payment was queued. If a write takes longer than the client waits between copies, one always is. That broke promise 3 itself. A stale claim now admits only the tickets that it has.

## The options

These are runs of the working tree. With writes of 700 ms, 980 contests each:

| | contests over 10 s | longest |
| --- | --- | --- |
| before | 32 | over 30 s |
| a Release for each Claim that is not yet granted | 19 | over 30 s |
| juniors wait in their dry runs | 7 | 12.8 s |
| that Release, which also removes a parked Claim | 0 | 7.7 s |

So it is the removal that helps. We gave it its own message, since a Release costs a log entry and bears on safety. With that and the fix for 3, we then tried writes of 850 ms, on 60 seeds of 20 contests:

| | seeds with a contest over 10 s | longest |
| --- | --- | --- |
| nothing more | 28 | 25.7 s |
| a slowed claim is resolved after 6 s, and not 3 | 31 | 19.6 s |
| a senior attempt may be parked for longer than 2 s | 11 | 17.7 s |
| the early Release too | 12 | 12.9 s |
| **a junior's dry run waits for up to 2 s** | 3 | 13.4 s |
| every dry run waits until the coin is free | 1 | 10.3 s |

The last would make the senior attempt wait too, on any shard that has stalled once in 5 s, so we took the one before. At 700 ms that wait had seemed to gain nothing, and we had dropped it.

On real processes, `slowclaims` with seed 90211, one run each on a busy machine. The rivals are those first sent in the first 5 s of each fault, 260 to 390 of them.

| | rivals undecided after 10 s, at 250 ms | at 400 ms | longest claim of one payment | `oldest_claim_s` |
| --- | --- | --- | --- | --- |
| before | 20 | 28 | 9.0 s | 14.3 s |
| 1 fixed | 0 | 32 | **11.1 s** | 13.5 s |
| 1 and 3 | 3 | 33 | 9.7 s | 12.9 s |
| all three | 1 | 15 | 9.0 s | 12.9 s |

Three earlier runs of trial versions, which logged every reply, failed too, with 10.5, 12.9 and 13.5 s.

## The verdict on the schedule

It was right to fail, and found a breach of promise 3. It still fails, and has not been changed.

But what it now fails on is not promised. Promise 3 limits how long *one payment's claims* last, and the last run's longest was 9.0 s. `oldest_claim_s` also adds up the claims of different payments for as long as anybody waits
for the coin. The limit on that wait is promised only on [healthy shards](../../docs/guarantees.md), whose writes take at most 150 ms. Here they take about 800 ms, a contest needs six or more in a row, and the
dead node's shards need 2.7 to 4.6 s to elect leaders. A test of promise 3 on such disks should judge by the ages in `old_claims`, which the schedule already records. They leave only a second of margin.

## A more patient leader, not built

In `slow-survivor` a leader's only live follower can be silent for over 700 ms. The leader then steps down, and the election needs that same follower. No answer depends on stepping down,
since reads ask a quorum and use no lease. But three other things do:

- A leader that can send and not receive must stop its heartbeats and appends, or its followers never replace it.
- A leader that is cut off must stop telling probes that it serves. Validators on its side would otherwise not answer `no_majority`, and their clients would stay.
- A leader ignores requests for votes, and with five voters a new majority may need its vote.

A leader cannot tell these cases from a slow follower. So patience needs a new state, in which it keeps its term but is silent, disowns the shard to probes, and gives way to a candidate.
That is not simple, and it would help only a shard that is unhealthy anyway.
