# Waiting for a claim whose validator is dead

Subject: Claims and rivals

- **Decision:** An attempt that has met a slow log keeps its extra time only while its validator renews its claims, every 100 ms.
- **Status:** In use. It closes the open items of [slow-contests.md](slow-contests.md) and [slow-rivals.md](slow-rivals.md) on claims that stay for 3 s.
- **Key figure:** After a validator's power cut, the slowest rival or copy in the attack `dead-validator` took 3,048 ms. It now takes 1,334 ms.
- **What lost:** Extra time in proportion to the log's slowness, watching the link to the validator's node, and leaving it. All lost on paper.

## Which payments waited

Our list of known bugs said that a payment waits about 3 s if its rival's validator has just died. The aim for a power cut is 1.5 s. That description was both too wide and too narrow.

The attack cuts a validator's power at the moment when its Claim is applied, with hops of 3 to 21 ms. In a third of the seeds that node also leads the holder's home. Another node then gets
a rival, or the same payment again. These are the times from the cut to its answer, in ms, over seeds 0 to 199 (`tollgate-sim --attack dead-validator --seeds N --trace`).

| the dead holder | who waits | at 87c17fa: median | most | now: median | most |
| --- | --- | --- | --- | --- | --- |
| was a first attempt, with an Offer | a copy | 64 | 833 | 64 | 833 |
| | a rival | 829 | 1,160 | 829 | 1,160 |
| had passed a dry run | a copy | 898 | 1,330 | 898 | 1,330 |
| | a rival | 890 | 1,174 | 890 | 1,174 |
| had passed a dry run that met a slow log | a copy | **3,004** | **3,045** | 967 | 1,334 |
| | a rival | **3,027** | **3,048** | 873 | 1,176 |

So an ordinary claim or Offer that a dead validator leaves behind was never the trouble. The wait needed a holder that had already met a rival, on a shard whose log had stalled for
100 ms in the last 5 s. But then the client's own copy waited too, since a junior copy may not join a claim on a contested coin. 64 seeds of the 200 failed the attack's limit of 1.5 s. Now none of 2,000 does.

## The options

A holder on a slow log needs 3 s, or [every holder in turn is aborted](slow-contests.md). The coin's shard could not tell such a holder from a dead one.

| option | why it lost or won |
| --- | --- |
| Leave it. | The case is rare in the simulator. But busy machines often stall for 100 ms, and the aim is about the slowest of millions of payments. |
| Give time in proportion to the longest recent stall. | A stall of 500 ms would still earn 3 s, and the factor would be one more guess. |
| End the extra time when the link to the validator's node fails. | Most requests come through relays, so there is often no such link. Nor does it help when only a Release was lost. |
| **The validator renews its claims.** | It asks the real question, whether anybody still works on the ticket. It is also what other systems do for a transaction's locks. |

A renewal is not logged, has no reply, and does not queue behind other writes. The 700 ms that every awaited claim gets now run from the last one. The limit of 3 s stays, so renewals
cannot keep a coin for longer than before. Ordinary payments send none.

With a live validator nothing should change. `slow-contest` (1,000 seeds), `rivals-amid-handovers` (200), `rings` (150), `stuck-rival`, `rivals` and `scrambled` (100 each) passed before and after.
On real processes and a busy machine, `slow-disk`, `starvation`, `conflict-rings` and `validator-crash` passed once each at the light load of the tests. The slowest valid spend of `slow-disk` took 1.1 s.

## What is still open

- A validator that stands still for 700 ms is taken for dead, and its attempt must start again. Before, one that had met a slow log could stand still for 3 s.
- If the home's own log is slow, the resolver's Abort is as slow.

## A home whose leader died too

Later, 9 of 200 seeds missed the limit, by up to 0.3 s. All had a copy after a slow log, and a validator that led the home. Two nodes in turn then sent a request to the dead leader, and waited 200 ms before they asked who led.
A validator now watches the home of an Offer that is late, though no reply is owed yet. And one that resolves a claim asks at once who leads the home, unless it is already watching that shard. None of 400 seeds now fails.
