# `feed --until now` left out acked payments if its clock was slow

Subject: The feed

- **Outcome:** Fixed.
- **Test:** `until_now_has_every_ack_for_an_auditor_whose_clock_is_slow`.
- **Cost:** `GetWatermark` now takes the `feed` scope too. With only that scope, `--until now` is refused by nodes of 1.0.0.

## How it showed

An independent tester of a shop's use of the wallet (a model) found it. With a clock 3 s slow, the command omitted an acked payment and exited 0.

## The cause

`now` was the reader's clock, which was compared with timestamps.

## The fix

`now` is the highest watermark of the shards in the range. A token that reads the feed sees watermarks anyway.
