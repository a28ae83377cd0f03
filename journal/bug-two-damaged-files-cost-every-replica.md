# A last write that is lost together with its copy costs a node all its replicas

- **Outcome:** Not reached.
- **Test:** In `tollgate-storage`, `a_last_write_that_is_lost_with_its_copy_spares_the_replicas_that_it_did_not_touch`, which is expected to fail.
- **Cost:** None.
- **Still open:** If the log's last write and the file with its copy are both damaged, or `synced` and one of the copies, the node sets everything aside and joins anew. Two such nodes at once leave the shards that they share without a majority.

## The cause

`synced` proves that a write is lost, but nothing says which groups it touched. Any replica may have voted or acknowledged entries in it, so the [rebuild](bug-shared-files-cost-every-replica.md) refuses.
A damaged `synced` beside a damaged copy is refused too, since the lost copy may have been of such a write.

## A fix to try

Rebuild from the older copy and count a doubt, as the rebuild does when it cannot tell whether a write is lost. The replicas would keep their data, but would still need their partners or a vouch that accepts a loss.
To spare them that, `synced` would have to name the groups of the last write.
