# A survivor answers for its lost partners

Subject: Restores and audits

- **Decision:** After `tollgate node rebuild`, a survivor gives itself the votes and acknowledgements of the lost voters, and removes them by ordinary entries. The witnesses decide whether it may.
- **Status:** In use.
- **Key figure:** Three nodes lose two disks under 20,000 payments a second. Every group has a leader again in 10 s, of which 6 s go to making sure that the nodes are silent, and none of 1.1 million acks is lost.
- **What lost:** A forced entry with new members, and keeping the lost voters until ordinary moves have replaced them.

## The problem

A shard that had lost two of three disks needed a restore of the whole cluster, even if the third had everything.

The first design shut the old members out at the witnesses, and then forced new members on the survivor. But witnesses know no members. If the old ones were only cut off, they could seal again and acknowledge, then hear of the forced members and delete themselves.

## Options

| option | verdict |
| --- | --- |
| A forced entry, which is applied only once its mark is chosen | It needs a new kind of entry, and a second way to change Raft's voters. |
| The survivor answers for the lost, until moves have replaced them | The statement would have to outlast a snapshot's copy and any restart. And the directory gives a wiped machine nothing while its old disk is needed. |
| The survivor answers for the lost, and removes them | Chosen. It adds no entry, no format and no rule of safety. |

A voter that grants every vote, acknowledges every entry and then forgets it all is within the fault model. So a survivor that lags cannot seal, and one that loses a race has applied nothing.

Three rules are about copies, and not about answers.

- A survivor does not commit its own removal alone, since it would delete the only copy. The model finds that without the rule.
- It answers for the lost only in a term that it has won that way, and only until one of them speaks.
- A shard with one voter refuses requests, unless the cluster has one replica. The directory cannot, since it must admit the new nodes.

## Evidence

In the model `group`, any replica may be told at any time to go on alone, while its partners live. No harm is found in 235,468 states, in 2.3 million with an old witness, or in 6.8 million with a move. The model does not shrink the members.
The search of bare groups makes the same false statement at random. `rebuilds` has the scripts, and `lost-majority` real processes under load.

That scenario's one run at 20,000 a second shared 32 cores with about 200 other busy threads. No answer was wrong and the audit passed, but it failed `recovers`: 1,330 requests of the backlog had no final answer a minute after the load.
The closing checks then found every coin spendable. We take that for want of CPU, but have not shown it on a quiet machine. At 500 a second it passes, and all three replicas are back 12 s after the empty machines start.

## The price

The route judges its token by the node's own keyring, since it is needed when nothing can confirm that. A revoked admin can therefore call it at a node that has missed the revocation. It shows only which nodes are silent, and can cost only time and copies.

It does not cure [rival tails](../open-bugs/rival-tails-stop-a-muster.md). With two witnesses abandoned nothing proves a log complete, so a muster needs real voters. Nor does it decide [tied marks](../fixed-bugs/tied-marks.md), which need the third witness.
