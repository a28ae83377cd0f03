# A payout to 100,000 payees never starts over a link of 4 Mbit/s

- **Outcome:** Not reached.
- **Test:** [Its script](../../tests/open-bugs/large-payout-on-a-narrow-link.py), which is expected to fail.
- **Still open:** A payout to 100,000 payees never starts over a link of 4 Mbit/s. Only Python's does.

An independent tester (a model) showed it on real processes.

**Cause.** Each try has 14 s in all, the upload of 9 MB included.

**A possible fix, not tried.** Limit the silence, and not the whole request.
