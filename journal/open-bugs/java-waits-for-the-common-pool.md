# Java's calls get no answer while the program's common pool is busy

- **Outcome:** Not reached.
- **Test:** [Its script](../../tests/open-bugs/java-waits-for-the-common-pool.py), which is expected to fail.
- **Still open:** Java's calls get no answer while the program's common pool is busy. They end in doubt, though the payment is accepted.

An independent tester (a model) showed it on real processes.

**Cause.** `Endpoint.exchange` waits for `sendAsync`, whose future Java 17 completes in that pool.

**A possible fix, not tried.** Call the blocking `send`.
