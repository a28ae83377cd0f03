# The index's metrics need no token

- **Outcome:** Not reached.
- **Test:** [Its script](../../tests/open-bugs/index-metrics-need-no-token.py), which is expected to fail.
- **Still open:** The index's metrics need no token. They show the ledger's volume, so keep their port private.

A reviewer (a model) found it by reading the code and the manual.

**Cause.** The listener of `--metrics-listen` checks no credential.

**A possible fix, not tried.** Ask for the scope `metrics`, as nodes do.
