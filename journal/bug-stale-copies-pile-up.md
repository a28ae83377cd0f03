# After a surge, nodes spent minutes on stale copies of payments

- **Outcome:** Fixed.
- **Test:** `copies_do_not_pile_up_unread_after_a_surge_of_five_times_the_capacity`, in a model of one node, and `refusals_that_have_to_wait_all_arrive_though_nothing_is_served`.
- **Cost:** A stream that is refused over seven times as often as it is served hears of the excess up to 3 s late. One that sends without waiting for answers can make the node refuse 64 requests for each that it serves, where it was 8.

## How it showed

In the independent checker's schedule `overload`, six nodes share one core, and clients resend every 3 s. Up to 1.9 million requests were open 45 s after the surge, and the closing audit's look-ups
were not done within 80 s. We first took it for a regression. But f27bd9e failed in one run of three, and c803bba in three of three.

## The cause

A stream that was being refused was read only eight times as fast as it was served. That slows a client which resends when it is refused. A client that resends on a timer is not slowed, and once its undecided
payments are 24 s of work, it sends faster than it is read. Its copies then waited in its socket for up to a minute, and two in three of the `accepted` answers were for copies.
The model shows the same: requests lay unread for 56 s, and a surge of 80 s of work took 166 s.

Later commits are more likely to get there, since they have less capacity on that one core. At c803bba the archive's threads took a third of it, much of that in listings, even after the load had ended. We have not changed that.

## The fix

The ratio now [paces the refusals](../crates/core/flow/src/refusal_pace.rs), which slows the first kind of client as much as before. The stream is read on, up to 64 times as fast as it is served.
In the model nothing lies unread, and the surge takes 100 s. A client whose undecided payments are over three minutes of work still fills its socket.

## Changed tests

The clients in `flow/tests/model.rs` now hear their refusals through the pace, as on a real stream. `a_flood_that_is_held_back_still_gives_way_to_a_client_that_needs_most_of_the_node` checks that the flood is
held back at all. It counted the requests in the socket for that, and now adds the refusals that wait. It is renamed for that reason. Every limit is the same.
