# The SDKs ask a signer for a signature that cannot count yet

- **Outcome:** Not reached.
- **Test:** [Its script](../../tests/open-bugs/signer-is-asked-in-vain.py), which is expected to fail.
- **Still open:** The SDKs ask a signer for a signature that cannot count yet. A cold key that is switched off then fails the payment.

An independent tester (a model) showed it on real processes.

**Cause.** `Payment.sign` and its likes ask every key that the policy names, whatever the expiry.

**A possible fix, not tried.** Skip a key that is only in parts which this expiry cannot meet.
