# A restore forgets which signing keys were revoked

- **Outcome:** Not reached.
- **Test:** [Its script](../../tests/open-bugs/revoked-key-returns-after-a-restore.py), which is expected to fail.
- **Still open:** A restore forgets which signing keys were revoked. If an admin registers such a key again, its old tokens work.

An independent tester (a model) showed it on real processes.

**Cause.** Only the directory's view has the revoked keys, and the plan does not carry them.

**A possible fix, not tried.** Write them to the archive, as is done for removed names.
