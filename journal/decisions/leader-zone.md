# A zone for the leaders

- **Decision:** The setting `leader_zone` has one zone lead every shard that it can. Elections ignore it, and the planner hands the shards back.
- **Status:** In use from format 27, and off by default.
- **Key figure:** By arithmetic, a payment with a claim makes four round trips between zones, and not six or seven.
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
- A leader in the zone leaves for slowness only if a follower is 50 ms quicker, since the team's payments would then pay for the distance. If it does leave, it is tried again after a minute, or as soon as it has been down and is back.
- A leader outside the zone reports every follower as fit that would stay. We first kept the usual rules, under which the planner gives no team away while commits take over 100 ms, nor to a node that is half as slow again as the quickest.
  On a starved host, a zone that had returned then took 104 s to lead again. Part of that was the minute's pause, which then held after a death too.
- Credit needed no change, by our reading: it learns the usual time of a write. The common beat is off by up to one trip between zones, which costs a message up to one beat.

## Measurements

The scenario `regions` delays all that crosses zones by 25 ms for a round trip, prefers a zone, kills it with its witness, and brings it back. It passed with no violation. The leaders gathered in 2.6 s, and were back 2.9 s after the cluster was healthy.
Its host was far too busy for latencies. At 20,000 payments a second on nine nodes, 2,006 bytes crossed zones for each payment with the leaders spread, and 1,564 with a leader zone. Those are single runs, with frequent checkpoints.

The manual allowed 100 ms between zones. A write takes two round trips, and the limit on claims assumes 150 ms for it, so the manual now says 50. Earlier runs through a delaying proxy gave a p99 of 375 ms at up to 70 ms, and 1,540 at 100.

## What is left

Followers take the clients, and they are in the other zones. So a client beside the leaders pays up to two more round trips, to its follower and from there to the leader. Sending it to the leaders would move the signatures onto the busiest nodes.
