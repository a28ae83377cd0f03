# A removed node is still let in

- **Outcome:** Not tried yet.
- **Test:** `test_removed_node_is_let_in` in `scenes/`, which is expected to fail.
- **Still open:** Witnesses let a removed node in. The node itself says that it is ready, and answers some calls of a revoked token.

An independent tester of access and limits (a model) removed a node and restarted it. Only nodes are told of revoked certificates, so by the code that key can still send marks, by which shards commit or refuse.
