# A restore relied on sealed files that were zeroed in every store

Subject: Restores and audits

- **Outcome:** Fixed.
- **Test:** `a_restore_takes_the_ids_from_the_streams_if_the_sealed_files_are_zeroed`
- **Cost:** `plan` reads the last sealed file of each shard from each store. If many are damaged, the new nodes hold all their IDs until they have sealed them again.

## How it showed

An independent tester of the operator's tools (a model) overwrote every sealed file with zeros. The restore passed, and old acks were then `archive_unavailable`, although the streams had them all.

## The cause

The plan chose the expiry at which the new epoch takes over by the files' names alone.

## The fix

It lists them all, and goes back to the first that is absent. It then reads the files just below that expiry, and lowers it while no store has them sound. A damaged file below sound ones stays [as it was before the restore](../limits/damage-between-reads.md): to find it would mean reading the IDs of the ledger's whole life while payments are stopped.
