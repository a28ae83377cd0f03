# A node with a slow clock serves expired tokens

- **Outcome:** Not reached.
- **Test:** [Its script](../../tests/open-bugs/tokens-go-by-one-clock.py), which is expected to fail.
- **Still open:** A node with a slow clock serves expired tokens. A token lasts longer by the clock's whole error. A wrong clock also refuses valid signed tokens, and clients then try no other node.

An independent tester (a model) showed it on real processes.

**Cause.** `Keyring` and `Claims::check`, in `crates/server/admission`, go by the machine's own clock, and their refusals are final. The index does the same, and no alarm watches its clock.

**A possible fix, not tried.** Judge by the later of the clock and ledger time, and have a node that doubts its clock answer with a retry.
