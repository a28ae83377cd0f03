# Saying when a restart is safe

Subject: Operations

- **Decision:** One check, `tollgate status --restartable` or `GET /v1/restartable`, which is answered by asking every node afresh.
- **Status:** In use.
- **Key figure:** Going by the lack of an alarm once stalled the directory and 12 shards for 85 s, with every node running.
- **What lost:** Raising alarms sooner, and making `/readyz` speak for the cluster. These were argued, not built.

A node came back with an empty disk, and joined under a new ID. For 2.4 s the old ID's last report still counted as fresh, so `status` showed no
alarm, and the empty node was ready because it had no replica to catch up. Our guide allowed a restart, so the fault run restarted another zone.
Its replicas then waited for a disk that no longer existed, under an alarm that said to start a node which was running.

Alarms rest on reports and on a timeout, so there is always a time in which a node is dead and no alarm shows. Shortening that time cannot remove it.
Readiness cannot carry the answer either: one sick shard would make a load balancer drop every node. So the check takes only the list of groups and
nodes from the directory, calls each node, and treats silence as no. It costs one connection to each node, and concurrent requests share one round.

The other signals were mended too. A replaced ID counts as down at once, the advice tells a disk that is gone from a node that can be started, and
a replacement is not ready until the lost disk's replicas are rebuilt.

The answer reserves nothing. Two operators can both be told yes, and a node can fail just after it.
