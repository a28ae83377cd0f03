# Leadership transfers that failed on a healthy cluster

Subject: Replication, splits and moves

- **Decision:** A candidate repeats its unanswered vote requests on each tick, and a leader repeats the message that tells its successor to campaign.
- **Status:** In use.
- **Key figure:** Without the repeats, the attack `transfer-to-newcomer` fails 9 of 20 seeds and `lost-transfer` 20 of 20. With them, none.
- **What lost:** Having all members exchange hellos in advance, and a longer silence before `no_majority`. Neither was built.

## The problem

Eight seeds (4364, 1005157, 1012491, 1012909, 1022189, 1026432, 1027007 and 1029351 at 4451aa9) failed with "a healthy cluster answered `no_majority`".
A leader stepped down soon after a move, and its shard had no leader for 0.7 to 1.1 s.

We first suspected the joint membership. But all eight runs had five voters, and a full trace of 1026432 showed the successor sending hellos where its vote requests
should have been. A message to a node whose incarnation is unknown is dropped, and a hello goes in its place. Every other message is soon sent again, but `raft`
asks for a vote once in a term. A new voter has spoken only with the leader. Among three voters that one vote is enough, which hid the defect. Among five it is not,
so the old leader stepped down and nobody won until an election timeout had passed.

The order to campaign (`MsgTimeoutNow`) was also sent only once. If it was lost, the leader proposed nothing for an election timeout.

## The options

Hellos in advance would save a tick or two, but do nothing for a request that is lost in any other way, or for a voter that has just restarted.
Waiting longer before `no_majority` would have hidden the outage and not shortened it.

Repeating is safe, since Raft tolerates duplicates. A granted vote restarts the voter's election timer, so a candidate that cannot hear the answers would delay
the next election. It therefore repeats for only half an election timeout.
