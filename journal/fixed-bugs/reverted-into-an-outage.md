# Machines that are all reverted to a moment in an outage take the shortcut at first

Subject: Recovery before witnesses

- **Outcome:** Fixed by [witnesses](../../docs/replication.md). There is no verdict of an outage to revert into.
- **Test:** In [the simulator](../decisions/successors-in-the-simulator.md): the attack `reverted-into-outage`; Fates with witnesses `Away`.

The rest of this entry describes clusters without witnesses, which 064f1c65 was the last to have.

- **Outcome then:** Partly fixed.
- **Test then:** `machines_that_are_reverted_to_a_hung_archive_release_no_rival_at_once` and `machines_that_are_reverted_to_a_hung_exchange_release_no_rival`, which are expected to fail.
  `machines_that_are_reverted_to_an_outage_release_no_rival_at_once`, `machines_that_are_reverted_to_an_outage_answer_no_stale_read_at_once`
  and `machines_that_are_reverted_to_an_outage_try_the_archive_afresh` pass. So do `machines_that_show_a_sign_of_their_revert_to_a_hung_archive_release_no_rival_and_no_stale_read`,
  `requests_that_hang_beside_working_stores_do_not_make_an_exchange_late`, `a_regular_write_that_hangs_beside_a_working_store_does_not_make_an_exchange_late`,
  `a_working_store_answers_within_half_a_second_when_all_connections_have_broken` and `a_store_with_slow_handshakes_keeps_its_connections_when_one_has_broken`.
- **Cost:** In an outage whose exchanges fail quickly, each answer waits for one or two of them, and a busy lane tries the archive as often as it does when the archive works.
  In any outage, a lane's answers wait for up to half a second again after it has stood still for a second, its wall clock has been stepped, or a peer has connected anew.
  So beside a hung archive, a lane that never runs for half a second between such pauses answers nothing. A small request to an object store is repeated twice every 200 ms while it has no answer,
  once on a new connection. If that one is answered first, which can also happen by chance, the node drops its idle connections to the store, and the next requests need handshakes.
- **What was open:** If all machines of a shard are reverted with their memory to a moment at which the archive hung, was slow, or took over 300 ms to fail, and the leader sees no sign of that, it answers without the archive until its next exchange has ended, or for 300 ms if it begins none.
  A sign is a jump of a second in one of its clocks, or a new connection to a peer, unless another came in the 3 s before the snapshot. A coin that was spent after the snapshot can be spent again in that time.
  That can also happen despite a sign, if the leader's connections to an object store have broken silently, a request on a new connection takes over 100 ms, and no other store answers.

## The cause

A lane remembers that the archive is [out](../retired/replication-without-witnesses.md#when-the-archive-is-out), so that only the first answers of an outage wait. A snapshot has that verdict too.

## Quick failures

Before [marks came first](../fixed-bugs/shortcut-forgotten.md), such machines never read the marks. Now the verdict lapses unless exchanges go on failing.

Where they fail within 300 ms, the verdict alone releases nothing. An entry takes the shortcut only once an exchange has failed that began after the entry was applied, and a read likewise. A failure from before the snapshot thus covers only entries
that were committed by then, which the later history has too. Anything newer meets the archive first.

That covers a directory that is gone or full. An object store that refuses connections is tried three times for each request, and may well take longer to fail.

## A failed attempt

Beside an archive that hangs, the same rule would make each answer wait for the lane's one exchange, which may take 10 s. So we let each answer wait half a second instead, in which an archive that works would close the shortcut.
The first of the tests that are expected to fail then passed. Beside rounds of 0.7 to 9 s, the longest claim of 33 simulated runs was 3.4 s, where it is 0.3 s today.
That gives up the quick answers which `only_the_first_answer_of_an_outage_waits_and_the_first_after_it_has_a_mark` demands, as any fix must: until a round of a working archive has passed, the two look alike.

An independent reviewer tried it further, and it is not in the code for two reasons.

- **It does not close the bug.** Beside a hung archive, a busy lane nearly always has an exchange under way at the snapshot, and begins no other until that has ended. If that exchange hung for another 700 ms after the revert,
  as it may on a broken connection, the rival was still released on bare Raft groups, although the archive worked. That is the second test.
- **It breaks the promise that a contest has a winner within 10 s, with no revert at all.** The attack `slow-rivals` has slow disks, and some of its seeds draw a slow archive. It failed in 2 seeds of 48 with the wait, and in none without.
  One of the two is among the eight that `every_attack_is_withstood` runs. Its contests took 3.9 s without the wait. The other 99 attacks passed their eight seeds.

We also ran the independent checker on real nodes, with rivals, 37 s in which every store hung, a paused zone, and then slow stores. The two builds ran side by side, on cores that other programs used to 90%, so the times are only a comparison.

| | without the wait | with it |
| --- | --- | --- |
| wrong answers, and refused statuses | none | none |
| longest claim | 6.6 s | 6.2 s |
| median time of a payment | 1.8 s | 6.7 s |
| valid spends that were refused at first | 3,068 | 14,601 |
| longest time for which one was refused | 12.0 s | 15.3 s |

## Signs of a revert

A revert that a lane can notice needs no wait for every answer. Three signs (then `crates/core/multiraft/src/revert_signs.rs`) make it forget its verdict, so that the next answers wait as the first of an outage do.

- Its monotonic clock has moved by a second between two polls, as where the machine's clock runs on through the revert.
- Its wall clock has, either way, as where the clock is set right on resuming.
- A replica's message has come on a new connection. The shortcut needs every voter's acknowledgement, so a connection that the revert has broken is noticed before any rival is released.
  That counts once in 3 s, or a link that keeps breaking would stop all answers of an outage.

The tests give these signs to bare Raft groups, and `a_message_shows_that_its_link_is_a_new_one` covers the transport. No test reverts a real machine.

## A second request beside a hung one

The half second only helps if the lane reaches the archive in it, and its one exchange may hang for 10 s on a connection that the revert has broken. A second exchange would wait for the same lock on the node's files, which the regular write can hold too.
So [each request](../../crates/server/archive/src/store.rs) of either gets a second one after 200 ms, which is replaced every 200 ms until one of the two is answered. Without it, the tests' exchanges took as long as the hung request.

A first request that arrives late does no harm, which `a_write_that_arrives_late_lowers_no_mark` shows. A file of marks is only ever created, under a name that fixes its contents, and a reader takes all that it finds. It is deleted only once another covers it. The floor is replaced, and so gets no second request.
Nor does a directory, where it would wait for the same mount.

## When all connections have broken

The HTTP client keeps idle connections, and each second request takes the next of those. So if three or more had broken without a reset, the exchange was late and the archive counted as out, even after a sign.
Second requests on new connections would not be enough, since each of an exchange's three requests would still lose 200 ms on an old one. Dropping all connections whenever a request is late would add handshakes
to every request to a store that is merely slow, and so put it out sooner.

So a third request is made beside the second, through [a client that keeps no connections](../../crates/server/archive/src/connections.rs) and thus has no stale ones. Only if it is answered before the other two is the pool dropped.
That client then takes all requests until a blocking thread has built a new one, with the same credentials provider and resolver. At most three requests are under way.
The second request still uses the pool, so a store whose handshake takes 200 ms gets past one broken connection as before, and never loses its pool.

Both tests make three requests in a row through the real HTTP client, on a clock that moves only when a request hangs. No cluster was run beside broken connections.
The first replaces a test of the same name that was expected to fail, which made one request and measured real time. It keeps the eight connections and the limit of half a second. It fails without the third request.

## What remains

Take a snapshot in an outage whose exchanges hang, and two histories that go on from it. In one the outage lasts. In the other the machines have been reverted, with their clocks and their connections to each other, and the archive works.
Until a request to the archive has been answered, every node has the same inputs in both. So a lane that answers sooner than that in the first history also answers in the second, and may release a rival.

The two tests that are expected to fail show no sign, and are that second history. Only a wait for every answer of such an outage closes it, which is the failed attempt above. It gives up the promises that only the first answers of an outage wait, and that a contest has a winner within 10 s.
With second requests, the time at risk beside an object store is about 200 ms and two exchanges, where it was up to 10 s.

After all connections have broken, an exchange takes 200 ms and three requests, each of which may need a handshake. If those take over 100 ms each, the store is too slow for the half second.

## Review

The rule for quick failures is an independent reviewer's. Its first test was expected to fail until then, and is otherwise unchanged. The test of reads was not run without the rule.
With the rule, the independent checker's elections in an outage kept every promise. Its flickering archive gave no wrong answer, and a claim of 13.7 s after a zone's power cut in the outage, against 13.5 s before marks came first.

Another reviewer read the signs and the second requests, and found the case of several broken connections. Second requests could also [use up a node's threads](../fixed-bugs/silent-name-server.md), which is fixed.

An independent reviewer checked the third request, and found the test that was replaced to be stricter than before. The former test passes with the fix, in 204 ms of real time. Without the third request both fail, and if the pool is never dropped only the new one does.
If the pool is dropped whenever a request is late, the test of slow handshakes fails. Both passed 300 runs of 300 on an overloaded machine. They now also check that every client uses the store's prefix.

That reviewer also noted three limits, from reading alone. A hung request costs up to ten connections a second, where it cost five. With S3 Express each client fetches its own session token, which adds up to two requests to the exchange that drops the pool.
If the new client cannot be built, as when no root certificate can be read, the old pool comes back, and each request may lose 200 ms on it until a build succeeds or its broken connections are used up.
`requests_go_on_while_a_new_client_is_built_and_a_build_that_fails_is_tried_again` covers such a build.
