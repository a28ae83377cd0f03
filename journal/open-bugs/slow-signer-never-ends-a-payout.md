# With a signer that takes 2 s, a payout to 17,000 payees never ends

- **Outcome:** Not reached.
- **Test:** [Its script](../../tests/open-bugs/slow-signer-never-ends-a-payout.py), which is expected to fail.
- **Still open:** With a signer that takes 2 s, a payout to 17,000 payees never ends. Its bodies expire before they are sent.

An independent tester (a model) showed it on real processes.

**Cause.** Every SDK signs all 16 bodies of an answer before it submits the first.

**A possible fix, not tried.** Submit each body as soon as it is signed.
