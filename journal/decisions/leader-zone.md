# A zone for the leaders

Subject: Replication, splits and moves

- **Decision:** The setting `leader_zone` has one zone lead every shard that it can. Elections ignore it, and the planner hands the shards back.
- **Status:** In use from format 27, and off by default. **Its aim, a p99 within 200 ms at 500,000 a second with zones 25 ms apart, is missed.**
- **Key figure:** On 63 machines it saved 17% of the bytes between zones, and no time: p50 was 201 ms with it and 198 without.
- **What lost:** Making the nodes outside the zone look slower; a list of zones; witnesses beside the leaders.

## The problem

With zones 25 ms apart, the median payment took 197 ms. Each write costs a round trip to a follower and one to a witness, and a payment with a claim makes two writes. The hops between the leaders make the rest, and need not leave a zone.

## The options

| option | why not, or why |
| --- | --- |
| Add the round trip to the slowness of nodes outside the zone | The nodes would then gather the leaders without the directory. But slowness is compared by ratios, and with other teams' leaders. While the zone is down, those rules would be blunted just when they matter. |
| A list of zones, so that the leaders gather in the second | That hands over half the teams in the middle of an outage. |
| A trio of witnesses in the leaders' zone | It halves a write, but the shards stop when that zone is lost. |
| One zone, kept by the planner | Chosen. No rule of safety or of elections changes. |

## In detail

- The planner hands a shard, or a team, only to a node of the zone. While the zone is down it moves no leader at all.
- A leader in the zone leaves for slowness only if a follower is 10 ms quicker, since the team's payments would then pay for the distance. If it does leave, it is tried again after a minute, or as soon as it has been down and is back.
- A leader outside the zone reports every follower as fit that would stay. We first kept the usual rules, under which the planner gives no team away while commits take over 100 ms, nor to a node that is half as slow again as the quickest.
  On a starved host, a zone that had returned then took 104 s to lead again. Part of that was the minute's pause, which then held after a death too.
- Credit needed no change, by our reading: it learns the usual time of a write. The common beat is off by up to one trip between zones, which costs a message up to one beat.

## Measurements

The scenario `regions` delays all that crosses zones by 25 ms for a round trip, prefers a zone, kills it with its witness, and brings it back. It passed with no violation. The leaders gathered in 2.6 s, and were back 2.9 s after the cluster was healthy.
Its host was far too busy for latencies. At 20,000 payments a second on nine nodes, 2,006 bytes crossed zones for each payment with the leaders spread, and 1,564 with a leader zone. Those are single runs, with frequent checkpoints.

The manual allowed 100 ms between zones. A write takes two round trips, and the limit on claims assumes 150 ms for it, so the manual now says 50. Earlier runs through a delaying proxy gave a p99 of 375 ms at up to 70 ms, and 1,540 at 100.

## On 63 machines

Zones were 25 ms apart, the load was `retail`, and the build 1f7bb752 with a trial of direct links. Each cell is one run of 10 to 12 s, as p50 / p99 in ms.

| a second | leaders spread | a leader zone |
| --- | --- | --- |
| 250,000 | 198 / 344 | 201 / 518 |
| 500,000 | 233 / 498 | 299 / 2,343, and some unanswered |

| the median payment at 250,000, ms | leaders spread | a leader zone |
| --- | --- | --- |
| client | 35 | 40 |
| the claim's hops | 14 | 11 |
| the claim's replication and marks | 34 | 42 |
| the commit's hops, and the reply's | 43 | 37 |
| the commit's replication and marks | 54 | 57 |

We had counted on four round trips, and were wrong in two ways. The hops between leaders were a small part to begin with, since Offers overlap them. And with every follower in another zone, each payment crosses to its follower and back to the leader.
The tail grew, we think, because a leader then needed a gain of 50 ms to leave the zone, and so stayed on hosts that took up to half its processor. That is now 10 ms, which has not been measured.

With the leader zone cut off at 250,000 a second, no answer was wrong, the slowest payment took 4.1 s, and p50 was 237 ms over the run.

## What would gain

1. Nodes in the leader zone that only validate, and clients that prefer them. That takes two round trips away, and leaves the leaders their CPU. Sending clients to the leaders would move the signatures onto the busiest nodes.
2. A follower that has its own zone's witness mark what it has synced, which would make a write one round trip. That changes a rule of safety, and needs a model first.
