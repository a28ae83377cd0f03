# What ends a claim queued behind new work on narrow links

- **Outcome:** Partly fixed.
- **Test:** `claims_end_during_a_surge_on_narrow_links` in the simulator, `on_a_narrow_link_a_small_message_overtakes_other_traffic` in the mesh, and `copies_of_an_abort_are_logged_once_and_all_answered`. `claims_end_when_a_leader_dies_during_a_surge_on_narrow_links` passes since [bursts are cut up](#bursts). `a_handover_on_narrow_links_is_not_taken_for_a_lost_majority` is expected to fail.
- **Cost:** A congested link is written 16 KiB at a time, and drops requests that have waited for 500 ms. A leader whose log stands refuses new payments sooner. We have not measured throughput on fast links.
- **Still open:** While clients ask for much more than the links between nodes can carry, some payments are told `no_majority` although their shard has one, above all during a handover. No answer is wrong.

## How it showed

The independent checker sent over twice what links of 400 kB/s could carry. A claim lasted 55 s. After the surge, acks fell from 2,900 a second to 120 while clients went on resending.

## The cause

There were three queues, each in order of arrival, and none bounded in time.

1. A link's outbox held up to 16 MiB. Acknowledgements waited in it behind requests and their copies, for up to 18 s in the simulator, so leaders lost their majority, and every election caused more copies.
2. The kernel held another megabyte, as we saw on real nodes.
3. A leader queued up to 4 MiB of writes, and a claim passes through such a queue up to three times. Every copy of an Abort was logged too.

## The fix

1. A congested link has a [fair queue](../../crates/core/flow/src/link_queue.rs) for each kind of traffic, and drops stale requests.
2. The kernel may hold 32 KiB that it has not sent (`TCP_NOTSENT_LOWAT`).
3. A leader refuses new payments while its queue [would take over a second to drain](../../crates/core/ledger/src/proposer/drain.rs), and parks the copies of a queued Abort.

With the fix, the checker's run on quiet cores had one report of a claim over 10 s, of 10.2 s, where there had been 1,444. It came after the dead node had returned. 21 payments were told `no_majority` after 10 s, where there had been 12,730.
The slowest five seconds had 2,100 acks, against 339. On a starved host a claim lasted 21 s, against 35 s without the fix. Leaders still lost their majority there.

## Attempts that failed

A shard's heartbeats share a queue with its own entries, and a message is never cut up, so one of 256 KiB can delay them for seconds. We let heartbeats pass, and dropped entries that were already queued. The simulator's test then failed, so we undid it.

These are the longest claims of the test's eight seeds. All rows have the rule for Aborts.

| fair queues | the leader's limit | longest claim, s |
| --- | --- | --- |
| no | none | 17 to 38 |
| no | one second | 13 to 40 |
| yes | none | 19 to 25 |
| yes | two seconds | 8.7 to 9.5 |
| **yes** | **one second** | 5.4 to 6.1 |

## Changed tests

The test has the same steps and limit, and its script can now also kill a leader for the new test. But the simulator's narrow links were one queue, as the mesh's were. They now have a buffer of 150 ms and then the mesh's own `LinkQueue`. Their rate is the same.

## Review

An independent reviewer read the change, also together with held answers, and found no way to a wrong answer.

- **Order.** All messages between a group's replicas share one queue, which never goes stale, so they stay in order. A Release can now pass its Claim, and a Grant its Offer, but lanes already allow for any order.
- **Bounds.** Every message that leaves advances the queues' clock, so no kind is passed over for ever. A link holds 16 MiB and one message, and 16 KiB more for each kind.
- **Aborts.** A parked copy is judged again by the applied state, and its `Dead` is held until that is released. If it waits too long it is told `Busy`, which releases no claim.
- **The leader's limit** counts writes until they are applied, so answers that wait for the archive do not trigger it. By our arithmetic, if every write takes longer than its window, the queue shrinks to 16 KiB, and further payments are told `overloaded`. We did not measure that.

The simulator's changed links are a fair model of the mesh, and the test's rate, steps and limit are the same. But its buffer is an estimate, so only the mesh's own test shows the real link.

The tests of the mesh and of Aborts each fail with their fix taken out.

## Since then

With [the changes to contests and elections](../decisions/favourites.md), the longest claim after a death is 5.5 to 7 s in most seeds, but about one in thirty still passes 10 s. We have not traced those. The test now tries up to 200 seeds to show one.

## Bursts

We traced those seeds. A validator sends all its open calls to a new leader, or to a follower on a detour, in one message. One of 88 kB held the link between the two survivors for over 4 s, in the middle of their election.
The fair queue could not help, since nothing overtakes a message that has begun to leave, and the first message on an idle link never entered it.

| the longest claim after the death, s | seeds | median | most |
| --- | --- | --- | --- |
| Before | 64 | 6.7 | 11.7, and at least 8 over 10 |
| A. A congested link cuts batches into parts of 2 KiB | 24 | 6.8 | 12.6 |
| A and B. New work and probes get an eighth of a share | 24 | 6.5 | 8.4 |
| A and C. After a wait of 100 ms, everything queues for 5 s | 24 | 6.0 | 9.2 |
| A, B and C | 200 | 6.1 | 12.2 |
| A, B and D. A batch of 32 KiB is cut and queued on any link | 200 | 6.2 | 10.7 |
| All four | 200 | 6.1 | 9.7 |
| **All four, with 16 KiB** | 200 | 6.0 | 8.2 |

A batch that is cut is decoded and encoded once more, so the limit stays above what a busy lane sends a shard in one turn, by our arithmetic. Entries are still not cut, and one of 41 kB deposed a leader in one seed.

### On real processes

`overload-links` ran three times on a shared machine, where other programs took the given share of its cores. So the rows show a direction, and not each change's gain.

| | cores taken | longest claim, s | late `no_majority` | broke |
| --- | --- | --- | --- | --- |
| efbd08f3 | 67% of 3 | 43.7 | 81,809 | P3b, P4b, P10 |
| All four, with 32 KiB | 94% of 32 | 21.5 | 1,653 | P3b, P10 |
| With 16 KiB, shortly before 8db708ff | 65% of 32 | 9.3 | 370 | P10 |

In the last run, those refusals began as one survivor handed its shards over to the other, 47 s after the death. That took 3 to 5 s on their full link. Two contested payments were late too.
The dead node needed 45 s to catch up after its return. Look-ups never go stale, and in another run waited for up to 7 s.

The failing test shows 3 to 42 such refusals in each of six seeds. Without its handover, four seeds of nine still have 2 to 21, so that is not the only cause. We have not traced the other.

## One narrow node

A node with a narrow link [gives up its leaderships](../fixed-bugs/node-with-a-bad-link-keeps-leading.md). But it needs seconds to be sure, and its followers then wait for the entries that it had queued.
In the setting of `a_node_with_a_narrow_link_gives_way` with 3000 kbit/s, 75 of 15,000 payments waited for up to 10.5 s. With 2200, 278 waited for up to 11.9 s. That is too close to the limit for a test that must fail.

With [the fix for copies on slow disks](rivals-on-slow-disks.md#copies-at-a-new-leader), `overload-links` ran once more, while other programs took 38% of its cores. Nobody was told `no_majority` late. But a claim lasted 10.3 s, and five valid spends were told `input_held` after 10 s.
