# A replica that another history has removed deletes its entries

- **Outcome:** Not fixed.
- **Test:** `replicas_that_another_history_has_removed_keep_their_entries`, in the simulator's `witnessed` tests, which is expected to fail.
- **Cost:** None.
- **Still open:** Once faults beyond the model have made two histories, a replica may be deleted or overwritten although it has the last copy of some acks.

An independent tester of the witnesses (a model) saw it after [a wrong rebuild](../fixed-bugs/rebuild-believes-abandoned-witnesses.md), which is fixed. A replica stops and keeps its data only if it sees one of its committed entries contradicted.
A removal or a snapshot names a position beyond the end of its log, and so contradicts nothing.

A cure would have both carry the index at which each term began, which changes the format. It has not been tried.
