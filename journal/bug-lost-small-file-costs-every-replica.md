# A small file that is lost whole costs a node all its replicas

- **Outcome:** Not reached.
- **Test:** In `tollgate-storage`, `a_lost_file_that_belongs_to_no_replica_costs_no_vote`, which is expected to fail for each of that crate's four files. None covers the identity.
- **Cost:** None.
- **Still open:** A node that loses one of its small files whole, such as its identity, `doubts` or the history's manifest, sets everything aside and joins anew. Two such nodes at once leave the shards that they share without a majority.

## The cause

Each small file holds its contents twice, which covers a damaged block. It has no second file, so nothing covers the loss of its name or of both blocks.

## A fix to try

Keep a second file of each. A crash can leave the two with different contents, and the older must never be believed once the newer has been acted on. So a start must make them equal before it uses either.
