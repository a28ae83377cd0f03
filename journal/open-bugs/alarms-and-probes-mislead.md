# Some alarms and probes mislead

- **Outcome:** Not tried yet.
- **Test:** `test_alarms_and_probes_mislead` in `scenes/`, which is expected to fail.
- **Still open:** `no_witness_quorum` can rise while all shards commit. A node that once had a new disk is not ready after a restart while any group lacks a voter.

Independent testers (models) showed each. The alarm counts only spares as stand-ins.
