# Status queries for a dead shard held up a stream's other requests

Subject: Overload and slow machines

- **Outcome:** Fixed.
- **Test:** `queries_for_a_dead_shard_do_not_pile_up` and `a_follower_answers_again_after_a_burst_of_queries_that_it_could_not_answer`, in the simulator.
- **Cost:** Once a lane has had 256 queries waiting for a shard that is down, and one has reached its deadline, it refuses that shard's statuses at once whenever 256 are waiting, until a leader answers. That includes those which a surviving follower could have given. The first 3 s of an outage can still fill a stream, once.

## How it showed

An independent reviewer found it by reading [the fix for refused statuses](statuses-refused.md). In the simulator, with 6,000 queries a second for a dead shard, 18,000 were unanswered 7 s into the outage.
A node does not read a stream that has 16,384 unanswered look-ups, so that stream's payments on other shards would have waited too.

## The cause

That fix let every status query wait for 3 s, in case a follower could answer it. Before, a query for a shard that was down was refused at once.

## The fix

A validator limits the queries that wait for a shard that is down, once many queries wait for it and no member has answered one of them by its deadline. An election of under 3 s never gets that far, and nor does a light load.

## Review

An independent reviewer found that the first fix refused every status until a leader answered. With one node dead and another restarted, two of three are connected and none leads. One burst of queries that the follower
could not answer then had acked payments refused for as long as that lasted. Now 256 queries may always wait. The second test failed without that.
