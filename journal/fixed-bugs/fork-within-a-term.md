# A snapshot replaced a replica whose history had parted within one term

Subject: Replication, splits and moves

- **Outcome:** Fixed in format 26, and for [a replica that was already absent](fork-during-an-absence.md) in format 27.
- **Test:** `a_history_that_parted_within_a_term_neither_replaces_nor_deletes_a_replica`, in the simulator's `witnessed` tests, and the unit tests of `lineage.rs`.
- **Cost:** One entry when a member falls silent, and one when it is back. Each replica and each checkpoint has up to 16 kB more, and at most as much again for each of eight absent members.

A developer (a model) found it while fixing [a wider bug](another-history-deletes-a-replica.md). A leader, a follower and the witnesses are all reverted with their memory, and go on in the same term. The third replica, which has the lost acks, stays away until the logs are cut.
Both histories then have the same terms, with the same first entries. Only the hash at the third replica's last index tells them apart, and the others no longer had that.

## The fix

A leader notes in its log that a member has been silent for a second. That entry begins an *era* of the [lineage](../../crates/core/multiraft/src/lineage.rs), as the first entry of a term does. The lineage also keeps the hashes from the member's last ack up to the note, until another note says that the member is back.

- If the member's log ends before the note, its last hash is compared.
- If it ends later, it must have the note.

Only hashes that differ stop a replica, so a late or missing note never stops a sound one.

## Options that we rejected without building them

- Keeping every hash takes memory for as long as any replica is away. Keeping some misses each fork that is shorter than their spacing.
- A second reader (a model) proposed to set the old state aside whenever a snapshot cannot prove that it has the last entry. Every ordinary snapshot was of that kind, so disks would fill, and nobody could tell which copy mattered.

## A wrong test

Our first test passed for the wrong reason: the fork was still among the last 4,096 hashes, which every lineage has. It now commits more than that.
