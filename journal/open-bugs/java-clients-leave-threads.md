# Java's dropped clients keep their threads until a garbage collection

- **Outcome:** Not reached.
- **Test:** [Its script](../../tests/open-bugs/java-clients-leave-threads.py), which is expected to fail.
- **Still open:** Java's dropped clients keep their threads until a garbage collection. Each signed token needs a new client, so there can be thousands.

An independent tester (a model) showed it on real processes.

**Cause.** Each `Transport` builds an `HttpClient`, and a `Transfers` has five.

**A possible fix, not tried.** Share one for each `SSLContext`.
