# Some alarms and probes mislead

- **Outcome:** Not tried yet.
- **Test:** `test_alarms_and_probes_mislead` in `scenes/`, which is expected to fail.
- **Still open:** With most nodes down no critical alert fires, while one token's quota fires one. `no_witness_quorum` can rise while all shards commit. A node that once had a new disk is not ready after a restart while any group lacks a voter.

Independent testers (models) showed each. Every critical rule needs a node's metrics, which a node without the directory refuses. The rule for `ledger_full` does not tell a quota from a full node. The alarm counts only spares as stand-ins.
