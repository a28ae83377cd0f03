# After a surge, nodes spent minutes on stale copies of payments

- **Outcome:** Partly fixed.
- **Test:** `copies_do_not_pile_up_unread_after_a_surge_of_five_times_the_capacity`, in a model of one node, and `refusals_that_have_to_wait_all_arrive_though_nothing_is_served`. `copies_do_not_pile_up_unread_after_a_surge_of_twenty_times_the_capacity` is expected to fail.
- **Cost:** A stream that is refused over seven times as often as it is served hears of the excess up to 3 s late. One that sends without waiting for answers can make the node refuse 64 requests for each that it serves, where it was 8.
- **Still open:** Copies from clients that resend on a timer still pile up unread if their undecided payments are over three minutes of work. Recovery can then take minutes. No answer is wrong.

## How it showed

In the independent checker's schedule `overload`, six nodes share one core, and clients resend every 3 s. Up to 1.9 million requests were open 45 s after the surge, and the closing audit's look-ups
were not done within 80 s. We first took it for a regression. But f27bd9e failed in one run of three, and c803bba in three of three.

## The cause

A stream that was being refused was read only eight times as fast as it was served. That slows a client which resends when it is refused. A client that resends on a timer is not slowed, and once its undecided
payments are 24 s of work, it sends faster than it is read. Its copies then waited in its socket for up to a minute, and two in three of the `accepted` answers were for copies.
The model shows the same: requests lay unread for 56 s, and a surge of 80 s of work took 166 s.

## The fix

The ratio now [paces the refusals](../../crates/core/flow/src/refusal_pace.rs), which slows the first kind of client as much as before. The stream is read on, up to 64 times as fast as it is served.
In the model nothing lies unread, and the surge takes 100 s. A client whose undecided payments are over three minutes of work still fills its socket.

## What is left

A client whose undecided payments are over three minutes of work still fills its socket, as the model shows.
No pace of reading can mend that test. Its 320,000 payments come back at 107 a millisecond, and the model's node can refuse only 100 if it does nothing else. Only a cheaper refusal, or ending the stream, could.

We tried reading twice as fast all the same, at 128 requests for each that is served. These are the model's longest times unread, against a limit of 3 s. It was not kept, since refusing a flood would then cost more than serving it.

| surge, in times the capacity | 10 | 15 | 20 |
| --- | --- | --- | --- |
| reading 64 for each | 7 s | 97 s | over 300 s |
| reading 128 | not run | 26 s | 148 s |

b63978a4 tries two more ways, in a copy of the model. Each figure is the longest time unread, and then the time until all is decided, in seconds.

| surge, in times the capacity | 10 | 15 | 20 |
| --- | --- | --- | --- |
| as it is | 7; 235 | 97; 488 | 308; 965 |
| reading everything | 0; 256 | 0; 598 | 0; not done after 1,500 |
| ending a stream that has been held back for 2 s | 0.5; 235 | 1.1; 380 | 1.3; 511 |

Ending the stream works, since what lies in its socket is dropped. But the test's client cannot reconnect, so the test cannot pass unchanged. It would also end the streams of clients that are merely over their rate limit, so it is not in the server.
Dropping a copy whose tag is still open might pass the test, but real clients are free to give each copy a new tag.

The schedule `overload` still failed with this fix alone. In one run on quiet cores, 147,000 payments were acked in 75 s, against 88,000 and 99,000 at c803bba, and no claim lasted over 4.2 s. But a million requests were open at the end,
a restarted node that had logged `ready` was not seen to be ready for a minute, and the closing audit ran out of time. We saw two more causes.

- The public port's thread hardly ran, while its sockets were full. We blamed its lower priority, but [it was losing its turn at a lock](../fixed-bugs/starved-public-port.md). With that fixed, the backlog is gone by the end of the load, and the audit is answered.
- The archive's threads took 32% to 47% of the one core, even after the load had ended. Much of it went to looking up paths and starting threads. The checker uploads every 3 s, which also set the pace of the archive's checks. [Two of the three checks now have their own pace](../fixed-bugs/archive-checks-follow-uploads.md), which saves about 30% of that time.

## Ending the stream, in the server

The commit "Try ending a stream that overload has held back for 4 s" builds that, and the next takes it out. It spares streams that are only over their rate limit. The checker's `overload` kept every promise with it, as it does without.

But a node cannot tell a client that resends on a timer from one that merely has much to send. A tester's client waited for every answer before it sent again, and its streams were ended too: 19,712 to 444,160 requests failed with `UNAVAILABLE` in each of four runs.
The protocol tells such a client only that it is read slowly. The floods of our own scenarios do not reconnect either, so they could have ended early.

## Changed tests

The clients in `flow/tests/model.rs` now hear their refusals through the pace, as on a real stream. `a_flood_that_is_held_back_still_gives_way_to_a_client_that_needs_most_of_the_node` checks that the flood is
held back at all. It counted the requests in the socket for that, and now adds the refusals that wait. It is renamed for that reason. Every limit is the same.

## Review

An independent reviewer read the pace and the stream for a way to hold memory, to lose a refusal or to delay another client, and found none. Waiting refusals belong to one stream, and count against its client's quota.
Those for which there is no room are sent at once, though they are not counted until the client reads them.

The changed model is as strict: its clients go through the real pace, and the limits on the other clients are the same. Its last assertion only shows that the flood was a flood.

The stream's new test fails without the pace. With held answers, the reviewer saw the scenarios `partition` and `zone-loss` pass, and those of hot coins and overload.
