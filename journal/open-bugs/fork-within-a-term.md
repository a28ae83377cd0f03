# A snapshot can replace a replica whose history parted within one term

- **Outcome:** Not fixed. It is what remains of [a wider bug](../fixed-bugs/another-history-deletes-a-replica.md).
- **Test:** `a_snapshot_of_a_history_that_parted_within_a_term_replaces_no_replica`, in the simulator's `witnessed` tests, which is expected to fail.
- **Cost:** None.
- **Still open:** A leader, a follower and the witnesses are all reverted with their memory, and go on in the same term. The third replica, which has the lost acks, is overwritten if it stays away until the logs are cut.

We found it while fixing the wider bug. Both histories then have the same terms, with the same first entries. Only the hash at the third replica's last index tells them apart, and the others no longer have that.
Keeping every hash would take 8 bytes for each entry for as long as any replica may be away. Keeping some would miss every fork that is shorter than their spacing.

## A second reader (a model)

A fix is left to try: set the old checkpoint and log aside when a snapshot cannot prove that it has the replica's last entry.
