# Thousands of clients kept each other out by reconnecting

Subject: Overload and slow machines

- **Outcome:** Fixed in the Rust SDK and in the node. The other SDKs are unchanged.
- **Test:** `after_an_outage_thousands_of_clients_poll_and_one_forges` demands every answer again. `a_busy_endpoint_is_kept_while_no_other_link_is_up`, `a_client_that_has_failed_everywhere_opens_one_link_at_a_time` and `a_crowds_handshakes_finish_one_after_another_and_the_newest_first` test the parts.
- **Cost:** A client that has failed at every endpoint finds one that is back up to 750 ms later, or 4 s later for each frozen one that it tries first.

## How it showed

The 2,000 tills of `after-outage` were still unanswered a minute after a load of 3 s, while the calm clients beside them had every answer.

## The cause

A handshake is far more work than an answer, and every step of the storm gave up answers for handshakes.

1. On starved cores a sign of life takes over 150 ms. A client then closed its only link, although it had no other.
2. After failures it opened links to all endpoints at once, and again every 100 ms.
3. The generator's 2,000 clients share one process. Their handshakes advanced together, so each took longer than the 4 s that it is given. That work also made the links that were up seem dead.
4. A node likewise let all handshakes of an address take turns, and displaces one after 3 s.

The limit on one address was not reached in the run that we watched: a node had at most 745 files open.

## The fix

- An unresponsive link is kept until another is up. If it answers first, nothing is sent again.
- A client without a link opens fewer at once the more have failed, pauses for longer, and keeps a link that is opening when its order of preference changes.
- A process opens four links to an endpoint at a time. The wait for that turn is not timed.
- A node finishes an address's handshakes before it begins more, and begins the newest first.

The command was `tollgate bench --workload after-outage --coins 20000 --rate 1000 --seconds 3 --warm-up 0`, with all ten processes on one core of a crowded machine, in a build with little optimisation.

| | unanswered, of about 550 | failovers |
| --- | --- | --- |
| before | 496; 394 | 2,766; 2,553 |
| links are kept, longer pauses, and the node's order | 463 | 2,043 |
| and fewer links at once for each client | 409; 441 | 2,347; 2,341 |
| and four at a time for each process | 0 | 73 |

## What we got wrong

We blamed the nodes, and the first three changes did not move this figure. The threads' times then showed that the generator's one worker was the queue.
Those changes are for clients on many machines, which a limit in one process cannot reach. Only their own tests show that they work: we did not run such a crowd, nor the last change alone.
