# A revived shard that had made more moves than the true one went on serving

Subject: Recovery before witnesses

- **Outcome:** Fixed.
- **Test:** `a_revived_shard_with_a_higher_version_stops_too`, `a_revived_shard_with_the_same_version_stops_too`, `a_revived_shard_stops_even_if_nothing_shows_that_it_is_the_revived_one` and
  `a_revived_shard_that_has_replaced_all_its_members_deletes_no_true_replica`.
- **Cost:** When a revived shard that has made moves meets the true one, both may now stop, where a true shard with the higher version used to go on. A checkpoint and an offer of a snapshot grow by 21 bytes for each election and change of members,
  up to 11 KB. The formats of checkpoints and messages change.

## How it showed

With the marks lost, former members revived a shard and made four moves, where the true shard had made three. When the two met, the true replicas stopped and the revived ones went on.
While fixing that, we found that both sides went on if their versions were equal and each node had already heard its own.

## The cause

The higher version won, and a membership says nothing of the history that made it. The true replicas could [usually see that it was another one](fork-deletes-replicas.md), but told nobody.

## The fix

Each replica keeps a [lineage](../retired/replication-without-witnesses.md#marks-when-a-majority-may-have-forgotten): the first entry of each term, and each change of members. A replica that is removed or stopped by other members shows it to them, and so does one that hears of
a membership that its log never had. Both sides then see where they parted.

One side goes on only if it has the higher version and committed entries in the last shared term that the other lacks, which proves that the other forgot. Otherwise both stop, keep their data, and raise the alarm.
A side whose rival has changed no members, or has no majority of its own, goes on too. That is the group after an accepted loss.

We did not put a hash of earlier changes in each membership, as first planned. One hash cannot tell a delay of several changes from a fork, and a list of them would be in every route and report.

Nothing here helps before the two sides meet. That is the job of [the marks](old-majority.md). Routes still follow the higher version, so the true side [may need an operator to choose it](revived-route-outlasts-its-shard.md).

## Review

An independent reviewer read the comparison of lineages for false alarms after splits, moves, snapshots and long absences, and found only the one that is recorded under [lost entries](lost-entries-deleted-unseen.md).
They then ran the rule for which side goes on against an accepted loss whose lost entries include a move. [The side that had been given up served](given-up-history-serves.md), which is fixed, and
[the chosen side can stop](lost-move-stops-the-group.md), which is open. `a_revived_shard_with_a_higher_version_stops_too` lost only its marker.
They added five planted bugs for the rules of lineages, and saw a test catch each.
