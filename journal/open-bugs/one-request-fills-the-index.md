# Four small requests can take 2 GB of the index's memory

- **Outcome:** Not reached.
- **Test:** [Its script](../../tests/open-bugs/one-request-fills-the-index.py), which is expected to fail.
- **Still open:** Four small requests can take 2 GB of the index's memory. Each names one wide transfer 1,000 times.

An independent tester (a model) showed it on real processes.

**Cause.** `Call::take` in `crates/tools/index/src/api/transfers/call.rs` writes the body out for each repeat, and nothing bounds an answer before it is built.

**A possible fix, not tried.** Give an answer a budget of bytes, and say `wait` beyond it.
