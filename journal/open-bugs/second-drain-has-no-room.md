# A second drain is taken though its zone lacks room, and never ends

- **Outcome:** Not reached.
- **Test:** [Its script](../../tests/open-bugs/second-drain-has-no-room.py), which is expected to fail.
- **Still open:** A second drain is taken though its zone lacks room, and never ends. An alarm rises. Once, a drain of 54 nodes also left two, for a reason that was not kept.

An independent tester (a model) showed it on real processes.

**Cause.** In `check_drain`, `Rooms::foreseen` puts the first node's replicas on the node that is about to leave. The drain of 54 nodes is not traced.

**A possible fix, not tried.** Foresee with the leaver already unwanted.
