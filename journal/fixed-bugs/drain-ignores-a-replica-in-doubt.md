# A drain called a node empty while it kept a replica in doubt

Subject: Operations

- **Outcome:** Fixed.
- **Test:** `a_node_is_not_drained_while_it_keeps_a_replica_in_doubt`
- **Cost:** A drain ends one report later. It does not end while the node keeps a replica that has stopped for another history. No format changes, but both the node and the directory's leader must have the fix.

## How it showed

A reviewer (a model) saw it by reading, and an independent tester (a model) showed it. A node came back on an old disk while both stores were down, and was drained. The command said "is empty. Switch it off", while an alarm said that a replica there kept its old state.
Had its shard forgotten acks, that replica would have had the last copy.

## The cause

The directory called a node drained once no membership named it. A node also left its removed replicas out of its reports, so counting those would not have been enough.

## The fix

A node reports a removed replica until it has deleted it, as one that is starting and cannot be counted on. A draining node's replicas are those that memberships name, and those that it reports. Every lane must have reported.

A node that falls silent keeps the removed replicas of its last report, so a restart does not end the drain. A new leader of the directory cannot know of those. So the command no longer calls a node empty if it is down.
