# The index's listener lacks the guards of a node's

- **Outcome:** Not tried yet.
- **Test:** `test_index_listener_lacks_guards` in `scenes/`, which is expected to fail.
- **Still open:** The index holds any number of anonymous connections, and serves its old certificate after a renewal.

An independent tester of access and limits (a model) held 2,000 connections, which took 1.1 GB. `index/src/api/listener.rs` sets only a timeout for headers, and reads its certificate once.
