# The syncs between a leader's death and a claim's end

Subject: Disks and memory

- **Decision:** A candidate and its voters sync at the same time, a slow witness gathers marks before it syncs, and no ticket joins a claim on a slow log.
- **Status:** It stands.
- **Key figure:** With syncs of 400 ms on every machine, the longest claim after a death lasts 8.1 s, where it was 13.8.
- **What lost:** Asking for votes at once on every disk, and two milder rules for tickets.

## The problem

In the outside checker's `slow-400`, claims lasted 13.8 s at efbd08f3. We logged each step of one failover, with the witnesses' pause already in.

| step | syncs in a row | took, s |
| --- | --- | --- |
| Missing the leader, and the pre-vote | | 0.8 |
| The candidate's vote | 4 | 1.6 |
| The voter's | 4 | 1.6 |
| Two seals | 3 | 1.3 |
| The first entry | 2 to 3 | 1.1 |
| Its mark | 2 | 0.8 |

That is 7.2 s, and an Abort and a Release follow. We had counted one sync for each vote. But a vote first waits for the write that is under way,
and a log that had yet to fill its files once synced twice for each write.

## The changes

**A slow witness pauses before each sync,** for an eighth of a sync and at most 50 ms. A leader's next mark used to come just after the next sync had begun, so each took two.
On real processes, 1,029 of 1,584 marks then took 400 to 499 ms, and 271 took 800 to 899. A disk that syncs in under 80 ms never pauses.

**A candidate whose sync outlasts a tick asks for votes meanwhile.** [Raft is given no vote](../../crates/core/multiraft/src/replica/early_votes.rs) until the candidate's own is synced.
A request promises nothing. If its sender crashes and forgets the term, it has never led in it, and its voters have only wasted their votes. The models take an election as one step, so we added none.
`a_candidate_is_voted_for_during_its_sync_and_wins_only_after_it` catches the planted bug `win-unsynced`.

**On a slow log, a new ticket waits for its payment's claim to end.** Traces of the longest claims in the simulator showed chains of resent copies. Each joined the claim, gave up, and needed an Abort and a Release of its own.

**A growing log on a slow disk keeps stamped blocks ahead of its writes.** One large write had switched that off for the next 64, and on a slow disk the second sync then made the writes larger still.

Three smaller faults showed in the same traces. We did not time their cures by themselves.

- A leader refused requests with `no_majority` once a mark had taken a second, although its witnesses were answering. It now allows for two of their answers more.
- A leader forgot every 3 s that its witnesses were slow, since all answers of a burst but the first seem to take no time. It then took them for silent and stepped down. That was the longest of 200 seeds, with 13.3 s.
- A copy of an Abort that had waited for 2 s was refused, which ended the call just before the first copy's answer.

## What each gains

These are the simulator's longest claims, as the median and the most over the seeds. Each row includes those above it, but for the two that lost.

| | seeds | syncs of 700 ms everywhere | witnesses that sync in 1,250 ms | a death among nodes that sync in 400 ms |
| --- | --- | --- | --- | --- |
| 3f0624d5 | 24 | 12.6, 15.4 | 17.5, 17.5 | |
| The pause, and allowing for slow witnesses | 8 | 9.0, 11.3 | 10.4, 11.7 | |
| The Abort's copy waits | 8 | 9.8, 11.3 | 10.4, 13.0 | 5.0, 5.2 |
| Lost: no ticket joins after 1.5 s | 8 | 8.3, 9.8 | 9.1, 10.4 | 4.8, 5.1 |
| Lost: nor once a Release is queued | 8 | 8.3, 8.3 | 9.1, 10.4 | 4.8, 5.1 |
| No ticket joins, and the first form of early votes | 16 | 7.6, 9.0 | 7.8, 7.9 | 4.6, 7.4 |

The wait of the Abort's copy gained nothing that eight seeds show. We had feared that the rule for tickets would slow contests. In the last column their median fell from 7.2 to 6.0 s, of which early votes account for about 0.6.

These are single runs of `slow-400`, in seconds. The second had six cores, and the others three.

| | longest stop of a shard | longest claim | longest refusal | median payment | broke |
| --- | --- | --- | --- | --- | --- |
| efbd08f3 | 6.4 | 13.8 | 19.5 | 4.4 | P3b, P10 |
| The last row above | 5.2 | 11.2 | 17.1 | 3.1 | P3b, P10 |
| Also stamping ahead, the voter's timer, and remembering slow witnesses | 4.9 | 8.1 | 15.2 | 2.7 | P10 |

What still breaks P10 is [rings of rivals](../open-bugs/rivals-on-slow-disks.md), even before any node dies.

## What failed

- **Sending every request for votes at once** moved the end of each election by a step, and three scripts of `witnessed` failed. A quick disk has a millisecond to gain, so only a sync that outlasts a tick is overlapped.
- **Early votes alone made things worse:** with syncs of 700 ms, 8 seeds of 32 passed 10 s, where none of 24 had. The voter timed out during its own sync, its pre-vote left with its vote, and it deposed the winner.
  Having the candidate ignore pre-votes during its sync left a longest claim of 9.3 s. The cure is that a voter's timer starts when its vote leaves.

## Not built

- Sealing on votes that are yet to be synced would hide the seals. But two winners of one term could then each write its first entry, and Raft compares logs by that term.
- Several marks under way at once would break the rule that a leader takes the next number only when a quorum has the present one.
