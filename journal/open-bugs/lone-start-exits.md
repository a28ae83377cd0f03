# A process exits as superseded, although it has no running rival

- **Outcome:** Open.
- **Test:** `a_start_without_a_rival_does_not_exit`, which is expected to fail.
- **Cost:** None.
- **Still open:** If several nodes come back on old disks within seconds, and one of them has hung and been replaced, a process may exit as superseded although no twin is running. It must be started again.

## How it showed

In one of the storms from 1300 to 1700, seed 1448. A node hangs and is replaced from a backup, and two others are rolled back within 2.3 s. Five seconds after the first of these, a process exits. No answer was wrong until then.

## The cause

It has not been traced, and we do not know whether it is new. Our guess is that every voter had forgotten some start that has ended, so that its successor thought itself known to all, and only then heard of it.
