# All tokens of one signing key share its limits

- **Outcome:** Not reached.
- **Test:** [Its script](../../tests/open-bugs/signed-tokens-share-one-limit.py), which is expected to fail.
- **Still open:** All tokens of one signing key share its limits. One merchant can shut out the rest, and no single token can be revoked. Behind a proxy, a flood of forgeries has up to half of all new tokens refused.

An independent tester (a model) showed it on real processes.

**Cause.** `crates/server/admission/src/signed.rs` rations by key, and `Account::admit` pauses a whole connection. The script shows the first of these.

**A possible fix, not tried.** Share a key's limits among its owners, and slow a proxy's connection without refusing on it.
