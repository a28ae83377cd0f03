# After a long wait, a rebooted voter could not make up for a store that was down

Subject: Recovery before witnesses

- **Outcome:** Fixed.
- **Test:** `a_voter_that_is_back_after_a_long_wait_makes_up_for_a_store`.
- **Cost:** A leader may hold one more unreleased entry for each new start of a voter.

## How it showed

An independent reviewer found it by reading, and the test then showed it. A shard that [lacks a voter and a store](voter-and-store-down.md) must go on when either is back.
If it had waited for about 85 minutes, and the voter's machine had rebooted, it went on only with the store or after an election. No answer was wrong.

## The cause

Two rules met. A leader proposes nothing while 1,024 entries are unreleased, and one that waits still logs the time every 5 s. And after a voter's new start (then `crates/core/multiraft/src/replica/new_starts.rs`),
a round in one store counts only once every voter has acknowledged an entry that was made after that start. The leader had no room for that entry.

## The fix

The limit does not apply to that one entry.

## Review

An independent reviewer read the change. The exception ends with the first entry after each break, and a leader that the marks have stopped proposes nothing, so it cannot repeat by itself.
