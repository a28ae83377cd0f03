# Queries that no follower could answer crowded out those that one could

Subject: Overload and slow machines

- **Outcome:** Fixed.
- **Test:** `a_follower_answers_among_many_queries_that_it_cannot_answer`. `queries_that_a_surviving_follower_cannot_answer_do_not_pile_up` guards the limit's purpose.
- **Cost:** A member now replies to every status query that it is asked, with 9 bytes for each that it cannot tell (wire version 20).

## The cause

[Only 256 queries could wait](statuses-fill-a-stream.md) for a shard that was down, each for 3 s, and a validator could not tell beforehand which of them a follower would answer.
Above about 85 futile queries a second, it refused the rest too.

## The fix

A member says at once that it cannot tell. Once a shard is swamped, a query is refused as soon as every member that was heard in the last second has said so. It then waits about
200 ms and not 3 s, so no limit is needed, and every query reaches the members. The limit of 256 stays for a shard none of whose members is heard, where nothing could be answered anyway.

A member that needs over a second to reply does not count as heard, so a swamped validator may refuse a status that only such a member knows.

## Attempts that failed

The first version refused a lone query after a quiet spell, when the member that could not tell was the first to reply, and so the only one heard.
`a_follower_answers_again_after_a_burst_of_queries_that_it_could_not_answer` caught that. Nothing is now refused early until members have been replying for a second.

## Review

An independent reviewer read the change. A member's denial can only end a query with `no_majority`, and never with a status. The test lost its marker and is otherwise the same.
