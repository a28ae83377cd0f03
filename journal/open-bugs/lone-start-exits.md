# A process exits as superseded, although it has no running rival

- **Outcome:** Open.
- **Test:** `a_start_without_a_rival_does_not_exit`, which is expected to fail.
- **Cost:** None.
- **Still open:** If a node comes back on an old disk during a move, and only the learner had heard of its last start, it may exit as superseded although no twin is running. It must be started again.

## How it showed

In one of the storms from 1300 to 1700, seed 1448 at 821c5b59. A node hangs and is replaced from a backup, and two others are rolled back within 2.3 s. Five seconds after the first of these, a process exits. No answer was wrong until then.

## The cause

A start that every voter has answered takes any higher one for a later one. But a learner may know of an earlier start that ranks higher, and it tells the leader once they meet. In the seed the voters had forgotten
that start. In the test, which is now a script that needs no seed, they never heard of it.

Asking the learners too would mend this case. A message that was sent before its sender was rolled back could still have the same effect.
