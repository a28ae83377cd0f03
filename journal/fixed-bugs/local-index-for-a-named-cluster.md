# Three small faults of the SDKs: the wrong index, an unmarked seizure, and a payee who failed a batch

Subject: SDKs and the wallet

- **Found by:** independent testers (models), the first two by reading.
- **Outcome:** Fixed. 1.2.0 has them.
- **Test:** See the table.

| fault | now | test |
| --- | --- | --- |
| With only `TOLLGATE_ENDPOINTS` set, Python and TypeScript sent the cluster's token to the index of `tollgate up`, and gave that ledger's balances. | They ask for `TOLLGATE_INDEX`, as Go, Java and the wallet do. | `test_a_named_cluster_is_not_paired_with_the_local_index`, and its like in TypeScript |
| Go's `Entry` had no kind, so a seizure looked like the owner's own payment. | It has `Kind`. | `TestAHistoryMarksASeizure` |
| Rust sends many callers' orders in one request. One payee with a weak key made the index refuse them all. | That order is refused before it is sent. | `an_order_that_cannot_be_meant_is_never_sent` |

**Cost.** A program that names the nodes of `tollgate up` by that variable must name its index too. `tollgate up` prints both.
