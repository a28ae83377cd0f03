# One slow store stopped all archiving

Subject: The archive

- **Outcome:** Fixed.
- **Test:** `stores_that_take_three_seconds_a_call_are_confirmed`
- **Cost:** A cut-off node writes to a slow store for longer.

## How it showed

An independent tester of the core (a model) had one bucket take 3 s for every call. Nothing reached either store. 1.0.0 went on until its nodes restarted.

## The cause

A node may write only for 25 s after the panel has seen its probe, and the panel had 5 s to answer. Seeing a probe takes two calls, and leaving one takes four.

## The fix

Both times grow with the time that the node itself took to leave the probe. So does the 8 s in which `node rebuild` reads the stores' notes, which another tester (a model) had exceeded with 1.5 s a call.
