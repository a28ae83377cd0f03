# A node with a slow clock served expired tokens

Subject: Tokens and security

- **Found by:** an independent tester (a model), on real processes. A node that was ten minutes slow read payments back to expired tokens. One that was 20 minutes fast, or 90 s slow, gave valid signed tokens a final 401.
- **Outcome:** Fixed, at nodes and at the index.
- **Test:** `a_node_with_a_wrong_clock_sends_the_tokens_that_it_would_misjudge_elsewhere`, `an_index_with_a_wrong_clock_gives_no_verdict_that_depends_on_it`, and those of `admission/src/clocks.rs`.
- **Cost:** While any credential can expire or sign, each node makes up to six small calls every 5 s, and so does an index while signed tokens come. An index's first signed token waits for one answer. Judging such a token sorts up to seven numbers. We did not time it. There is a new call between nodes, which an older node answers with nothing.

## The cause

`Keyring`, `Claims::check` and the index went by the machine's own clock, and their refusals were final.

## The fix

A process reads a few nodes' clocks, and runs the readings on by its monotonic clock. It judges a token by its own clock and by the median. If the verdicts differ, it answers 503 `clock_in_doubt`.

We weighed these and built none:

- **The later of the clock and ledger time.** Ledger time lags for hours after an outage, and it cannot show that a clock is fast.
- **The median alone.** After a suspension the readings are behind, and only the machine's own clock is right.
- **The readings that lanes already have.** A node without replicas has none.
- **Failing `/readyz`.** Tokens that never expire are served rightly by any clock.

## What is left

- A process that has read no clock goes by its own. That includes a node whose peers all run 1.2.0.
- A process that has read only one other clock, and disagrees with it, refuses the tokens on which the two differ, even if its own is right. Witnesses could break that tie, but are not asked.
- For the moment until a node hears of a new stored token, its own clock still decides between `credential_too_new` and `credential_unknown`.
- No alarm watches the index's clock.
