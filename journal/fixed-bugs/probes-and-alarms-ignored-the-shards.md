# Probes and an alarm ignored what the shards were doing

Subject: Operations

- **Outcome:** Fixed.
- **Test:** The three in `crates/tollgate/tests/cluster/probes.rs`.
- **Cost:** While every shard is down, no node is ready, so ask a node for `status` by its own address. `no_witness_quorum` rises a second or two later.

Independent testers (models) showed each on real processes.

| what they saw | cause | fix |
| --- | --- | --- |
| A node that was removed or cut off refused everything, and was ready. | Readiness never ended. | It also needs the lease for tokens, which any one shard gives. A cluster without tokens has no lease, and is as before. |
| A node that had once had a new disk was never ready again, while groups lacked some other node. | Every missing voter was blamed on its earlier disk. | Only a seat that this node could fill counts. |
| `no_witness_quorum` said "commit nothing" while every shard committed. | It guessed at stand-ins by counting spares. | Some group must say that it waits, and its roster must lack a majority. |
