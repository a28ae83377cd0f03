# Amid a handover, a read-back blamed a sound archive

Subject: The archive

- **Outcome:** Fixed.
- **Test:** `the_followers_of_a_leader_that_lags_are_asked_before_the_sealed_files`.
- **Cost:** A node whose clock is slow asks the followers too before it reads a sealed payment.

## How it showed

In the outside checker's schedule `big-snapshot`, run by an independent tester (a model), a payment was read back 20 ms after its ack, while its shard changed leaders. The answer was `archive_unavailable`, though no store had a fault.

## The cause

We have it from reading. A new leader may not yet have applied the payment, and then says that it does not list it. The search took that for a payment below the horizon, and found it in no sealed file.
[The earlier fix](look-ups-blame-a-sound-archive.md) allowed for followers that lag, and not for a leader.

## The fix

If the payment has yet to expire, the followers are asked too, and then the sealed files. If none has it, the answer is `no_majority`.

Our first attempt left out the sealed files. A second reader (a model) saw that a node with a slow clock would then refuse payments that were sealed already.

The test stages the replicas' answers. It came with the function that it calls, so it was not run against the old code. The race is too short for the schedule to show that it is gone.
