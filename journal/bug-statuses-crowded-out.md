# Queries that no follower can answer crowd out those that one can

- **Outcome:** Not reached.
- **Test:** `a_follower_answers_among_many_queries_that_it_cannot_answer`, which is expected to fail.
- **Cost:** None.
- **Still open:** While a shard has no leader, and a lane gets over about 85 status queries a second that no follower can answer, it also refuses some that a follower could, even if most of the shard's nodes are connected. No answer is false.

## The cause

[Only 256 queries may wait](bug-statuses-fill-a-stream.md) for such a shard, each for 3 s, and a validator cannot tell beforehand which of them a follower will answer.
We keep that limit, since without it the queries hold up payments on other shards.

## A fix to try

Have a follower say at once that it cannot tell, and refuse a query as soon as every member that is heard has said so.
