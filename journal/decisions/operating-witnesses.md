# Forming, watching and changing witnesses

Subject: Witnesses

A group's log says which witnesses it uses, so safety never depends on the directory. But somebody must choose them, tell nodes where they are, and say when one may be switched off.

## Which trio a shard gets

A lane sends one batch of marks to each trio that it uses. So a second trio saves nothing unless most nodes use only one.

| option | trios that a node uses, with 63 nodes and 3 trios | why not |
| --- | --- | --- |
| By the shard's number or ID | 3, by arithmetic | Every witness hears from every lane, as if there were one trio. |
| Keep each shard's trio, and move only from the fullest | 1 at first, and towards 3 as replicas move (argued) | The planner would need a second search, to undo what moves of replicas had mixed. |
| Sort shards by their lowest node, and cut the list into equal shares of IDs | 1, with 21 nodes to a trio (tested) | Chosen. |

The chosen rule has no state, and serves `init` and the planner alike. Shares go by the width of ranges, so a split moves almost nothing. A new trio moves about half of all shards, which we accept because a move is one log entry.
While replicas move the order keeps changing, so the planner then only repairs. In the directory's model, a cluster that grows from 6 to 30 nodes ends with 30 to 37% of the IDs on each of three trios, and changes no roster afterwards.

The founding rosters are stored in the genesis, though they could be computed. Founders that ran builds with different rules would otherwise disagree about a group's first witnesses.

## Addresses

Rosters hold IDs, since every mark carries its roster. The addresses are in the view, which nodes save and hand to each other without the directory.

That leaves a way to stall for good, which we found by argument. The directory moves to a new trio, and the power fails before any node has saved the view that names it. The directory then cannot elect a leader, and nobody else knows the addresses.
So a group is ordered to move only once all its running nodes report that they have saved that view.

`Genesis` and `View` gained fields, and files from before are converted as they are read. The alternative was a field that Borsh skips, with a file of its own. Every message that carries a view would then have dropped the witnesses silently.

## When a witness may go

It is removed once the directory, and shards whose *reported* ranges cover every ID, have each reported a chosen mark elsewhere. Counting the directory's routes is not enough: a shard that has just split off inherits the old trio before anybody has heard of it.

## Who finds that a witness is down

Lanes could report it, as they do for everything else. But no lane talks to a spare, and with two witnesses down a directory that loses its leader cannot elect another. So the node that serves `status` asks each witness.
A hung one would make every status take 2 s. It does so once, and then gets 100 ms until it has answered again.

## Times

These are rough, from one run on a busy machine with its data in memory: three nodes, 13 groups, and 5,000 payments a second.

| | |
| --- | --- |
| `status` | 0.03 s |
| `witness replace` | 1.0 s |
| from the new witness's start until the old one is removed | 6.1 s, of which 3 s is a wait for late orders |
| the slowest payment of the run | 133 ms, against 39 to 99 ms in its other seconds |

## In detail: abandoned witnesses

`tollgate witness abandon` [states](../../crates/core/witness-rules/src/abandonment.rs) that some witnesses have stopped for good, and that the others' disks have never gone back in time. It goes straight to the nodes, and names
the incarnations that run. A majority of those on the named disks is then a quorum, and so are all of a roster's other witnesses. A node forgets the statement when it restarts, or when an abandoned witness answers.
No shard may be able to confirm a token then, so a secure cluster wants [a signature](../../crates/server/pki/src/proof.rs) by `ca.key`, over the statement and a challenge from the node. So does `node rebuild`.

If those that are left have no majority of the roster's disks, they may have missed a chosen mark. Leaders then step down, and a new one first [musters](../../crates/core/multiraft/src/witnessing/muster.rs) **every** voter.
Each must follow it, and show a log that the leader contains or has committed beyond. So the group withstands one replica that forgets, and no longer any number. If two voters each hold uncommitted entries that the other lacks,
either may have been acknowledged, and only a restore helps.
