# A process exits as superseded, although it has no running rival

Subject: Replication, splits and moves

- **Outcome:** Fixed.
- **Test:** `a_start_without_a_rival_does_not_exit`, which failed before.
- **Cost:** While a learner is silent, a start outranks a twin once before it gives way, as it does while a voter is.

## How it showed

In one of the storms from 1300 to 1700, seed 1448 at 821c5b59. A node hangs and is replaced from a backup, and two others are rolled back within 2.3 s. Five seconds after the first of these, a process exits. No answer was wrong until then.

## The cause

A start that every voter has answered takes any higher one for a later one. But a learner may know of an earlier start that ranks higher, and it tells the leader once they meet. In the seed the voters had forgotten
that start. In the test, which is now a script that needs no seed, they never heard of it.

Asking the learners too would mend this case. A message that was sent before its sender was rolled back could still have the same effect.

## The fix

A start asks every member, and takes a higher start for a later one only once all have answered. It still joins as soon as the voters have, so a dead learner delays nothing.
Until then it outranks a rival once, and exits only if that one answers in kind, which shows that it runs.

A member that has answered has synced this start, and has refused to answer if it knew a higher one. So an earlier start can now rank higher only by a message that outlives the disk of its sender.
That names the sender's former incarnation, which a recipient drops once it has met the new one. We have no script that gets one through. The order of starts decides who exits, and never an answer.
