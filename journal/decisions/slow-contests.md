# A contested coin on a slow log

Subject: Claims and rivals

- **Decision:** A dry run reports a slow log, and the attempt is then given time to finish. Copies of one payment do not queue behind each other.
- **Status:** In use since 9e801e7, and narrowed to slow logs just after. [slow-rivals.md](slow-rivals.md) ties the extra time to one ticket, and makes juniors wait in their dry runs after all. [dead-validators.md](dead-validators.md) makes the extra time depend on renewals.
- **Key figure:** With syncs of 500 ms, some owner waited for over 10 s in 20 of 20 seeds of the attack `slow-contest`. Now none does in 2,000, and the slowest takes under 6 s.
- **What lost:** More time for every holder that has passed a dry run (9e801e7), and making junior attempts wait in their dry runs.

## The problem

A review slowed one leader's syncs to 500 ms. A payment with no rival took half a second. But after a single doomed rival, 9 owners of 28 waited for the whole
30 s until the disk recovered. Each owner sent a copy twice a second, as an impatient client does.

The rival only started it. It made the coin contested, and from then on the owner's copies kept each other from the coin. The attack `slow-contest` makes all
three disks of a shard slow, so that leadership cannot move, and tries each placement of the owner's home, the coin and the rival's home.

## The causes

We took the first of these for the whole bug. Each fix uncovered the next, which we found by printing every reply that one payment's attempts heard.

1. **The resolver aborted every holder.** A claim that another request waits for is resolved after 700 ms, and a copy counted as such a request. The holder's
   other claim took a second, so it never got as far as its Commit.
2. **The coin went to the attempt that was about to die.** The senior attempt is the one nearest its deadline of 3 s. It got the coin, ran out of time before
   the grant came back, and its Release took another second.
3. **A ticket was resolved for the age of a claim that it had only just joined.** First attempts of earlier copies had begun that claim.
4. **A contested coin took one Claim at a time, in order of arrival.** The senior copy waited a second for each junior one.
5. **Junior copies that waited for the coin counted as rivals,** and so kept the senior copy from joining its own payment's claim.
6. **A Commit waited behind its own payment's queued Claims.**

We then took the fixes out again, one at a time. These runs were of the working tree before 9e801e7.

| without the fix for | seeds in which an owner waited for 10 s |
| --- | --- |
| 1 (and 4) | 199 of 200 |
| 2 | 136 of 300 |
| 3 | 27 of 300 |
| 4 | 15 of 200 |
| 5 | 1 of 2,000 |
| 6 | none of 300, but 28 took over 6 s |
| none | none of 2,000, and none took 6 s |

We also tried making a junior attempt wait in its dry run while a senior one holds the coin. It helped until 4 was fixed, and then made no difference in 2,000 seeds.

An attempt that outlives its deadline could hold a coin for seconds while it waits for a log that never answers, as in the attack `stuck-rival`. So a log
that has applied nothing for 1.5 s now fails dry runs.

On real processes, with the syncs of all three nodes slowed to 500 ms so that no handover could help, the slowest of 64 owners took 6.1 s. With no rival they took up to 2.1 s.

## What we got wrong

At first every holder that had passed a dry run got 3 s. `conflict-rings` then once took 3.5 s, where it usually takes 0.5 s. We suspected Offers, but rings in the
simulator took the same time with and without them. They reproduced it once a leader handed over in the middle: a lost Settle or Release now blocked a coin for 3 s, and
not for 700 ms. 14 of 150 seeds took over 2.5 s, against none with the old timer. So the extra time now goes only to attempts whose dry run met a slow log.
A unit test guards that. The attack `rings` is a weak guard: with the change undone, it failed in only 1 seed of 150.

## What is still open

- We tested syncs of 500 ms. An attempt still has only 6 s in all, and a log that needs 1.5 s for an entry counts as hung, so much slower disks must be relieved by a handover.
- After a Release is lost on a slow log, the coin stays held for 3 s.
