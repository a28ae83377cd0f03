# A shard that replays its own split behind a cut makes a second new shard

- **Outcome:** Not reached.
- **Test:** `a_shard_that_replays_its_split_behind_a_cut_makes_no_second_new_shard`, in the cluster tests, which is expected to fail. `a_shard_that_replays_its_split_does_not_disturb_the_new_shard_that_has_moved_away` is the same without the cut, and passes.
- **Cost:** None.
- **Still open:** If a shard goes back to before its own split, the new shard has since moved to other nodes, and an operator accepts the loss while the restored nodes hear from no node that knows of that move, the replay makes the new shard a second time. Both serve, and a coin can be spent twice until an upload of one contradicts the other.

## How it showed

An independent reviewer [named the case](bug-restore-has-no-way-out.md#review). In the test a shard with one replica splits, and the new shard moves to a node that has just joined. The source's node and a validator go back to a backup, and are cut off from
the others. They are a majority of the archive's panel as they know it, and both sides reach the archive. After the replay the test blocks the new shard's stream, so that no upload ends the fork early. Each side then accepts a payment of the same coin.

Without the cut, the restored node hears of the move and deletes the second new shard before it has served.

## The cause

A replayed split gives the new shard the source's members, since the archive records no moves. Its rounds read only the marks of those nodes. The true shard needs no rounds while all its voters answer.
So the operator's word about the source also revives a shard that has lost nothing.

## A fix to try

Before a shard that a replay has made answers, read every node's marks for its group. If a node that is no member has one, wait for that node or for a vouch that names this shard.
It must not simply refuse: after a restore of the whole cluster such marks exist too, and the replicas that wrote them are gone.
