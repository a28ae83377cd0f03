# Status queries for a dead shard held up a stream's other requests

- **Outcome:** Fixed.
- **Test:** `queries_for_a_dead_shard_do_not_pile_up` in the simulator.
- **Cost:** Once a lane has had 256 queries waiting for a shard that is down, and one has reached its deadline, it refuses that shard's statuses at once until a leader answers. That includes those which a surviving follower could have given. The first 3 s of an outage can still fill a stream, once.

## How it showed

An independent reviewer found it by reading [the fix for refused statuses](bug-statuses-refused.md). In the simulator, with 6,000 queries a second for a dead shard, 18,000 were unanswered 7 s into the outage.
A node does not read a stream that has 16,384 unanswered look-ups, so that stream's payments on other shards would have waited too.

## The cause

That fix let every status query wait for 3 s, in case a follower could answer it. Before, a query for a shard that was down was refused at once.

## The fix

A validator goes back to refusing at once for a shard that is down, when many queries wait for it and no member has answered one of them by its deadline. An election of under 3 s never gets that far, and nor does a light load.
