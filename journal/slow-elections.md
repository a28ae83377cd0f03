# Elections on slow disks

- **Decision:** A candidate's timer starts only when its own sync is done, and doubles each time that it runs out, up to four election timeouts.
- **Status:** In use.
- **Key figure:** With syncs of 400 ms on every node and one node dead, most shards had no leader for 8 to 14 s, about until the fault ended. An election there now usually takes about 3 s.
- **What lost:** A longer election timeout for everybody, and a timeout computed from the nodes' stated slowness. Neither was built.

## The problem

[An independent check](independent-checks.md#the-check-after-the-changes-for-overload-restarts-and-renewals) made every disk slow and then killed a node. On eb934fb, 15 of 24 shards were without a leader for 8 s or more, about until the disks
were made quick again, and their terms rose by about one a second. Each still had a majority, so its claims should have ended within 10 s.

A candidate syncs its term before it asks for votes, and a voter syncs its vote before it answers. Each may first wait for a sync that is under way. With syncs of 400 ms that is 0.8 to 1.6 s,
and the candidate gave up after 0.7 to 1.05 s. It then ignored the vote, and began again. Our tests of slow disks had always left a quick majority, or had kept the leader alive.

## The options

- **A longer timeout** would slow every failover, and would only move the limit.
- **A timeout from the stated slowness** depends on an estimate that lags. In the failed run a node stated 86 ms, more than a second after its syncs had begun to take 400.
- **Not counting the candidate's own sync** costs nothing, since its requests have not left yet. It does not help when the voter is the slow one.
- **Doubling the candidate's timeout** covers that. Only a replica that has won a pre-vote is a candidate, and its first timeout is as before, so an ordinary failover is no slower.

We do the last two. The attack `slow-election` kills a leader, and gives the survivors syncs of 400 ms, of 600 ms, or one of them 1.2 s. It failed 33 of 40 seeds before, and passes 400 of 400.
A voter whose answer takes more than about 4 s still elects nobody.
