# Stalled readers of the feed took a node past its memory limit

Subject: The feed

- **Found by:** an independent tester (a model), who attacked [the fix for stalled readers](stalled-reader-stops-the-archive.md). No release had it.
- **Outcome:** Fixed.
- **Test:** `batches_are_kept_only_for_a_reader_that_has_not_stalled`, which fails without the fix, and `stalled_readers::one_that_goes_on_gets_each_payment_once`.
- **Cost:** After each stall of 2 s, up to seven batches are read again, and count towards the client's `feed_rate` again.

## How it showed

Three tokens each ran 30 readers from the ledger's beginning, into pipes that nobody read. Their node took 638 MiB, with a limit of 512. On 1.2.0 it took 272.

## The cause

A call polls its reads to their end while it waits for its reader, and kept all eight batches for as long as that took. That is about 4 MiB for each call.

## The fix

Once the reader has taken no message for 2 s, the call drops every batch but the one that it is sending. Each such read keeps its permit, so no other begins. When the reader goes on, its stream starts again from its place, as in a new call.
The cursor moves only when a batch is sent, so nothing is skipped.

We did not share one allowance among a node's calls, since stalled readers would hold it and so stop the others again.

The same scene now peaks at 248 MiB (one run).

## What is left

Calls that stall within the same 2 s still hold their batches together, which only `feed_rate` and the limit on calls bound.
