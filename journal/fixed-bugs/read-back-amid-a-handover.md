# Amid a handover, a read-back blamed a sound archive

- **Outcome:** Fixed.
- **Test:** `a_new_leader_that_lags_sends_nobody_to_the_sealed_files`.
- **Cost:** None.

## How it showed

In the outside checker's schedule `big-snapshot`, run by an independent tester (a model), a payment was read back 20 ms after its ack, while its shard changed leaders. The answer was `archive_unavailable`, though no store had a fault.

## The cause

We have it from reading. A new leader may not yet have applied the payment, and then says that it does not list it. The search took that for a payment below the horizon, and found it in no sealed file.
[The earlier fix](look-ups-blame-a-sound-archive.md) allowed for followers that lag, and not for a leader.

## The fix

No replica's "unlisted" counts for a payment that has yet to expire. The others are asked, and if none lists it, the answer is `no_majority`.

The test stages the replicas' answers. It came with the function that it calls, so it was not run against the old code. The race is too short for the schedule to show that it is gone.
