# Disks that went back by less than a second could spend a coin twice

Subject: Recovery before witnesses

- **Outcome:** Fixed.
- **Test:** `disks_that_go_back_by_less_than_a_second_are_noticed`, `no_two_histories_are_released_whatever_the_moment_of_the_fault`, and the attack `last-second`.
- **Cost:** Answers wait for the slowest voter, or for the archive. A shard that lacks a voter stops while a store is down, and one with a new leader while all are. See [the price](../decisions/held-answers.md#the-price).

## The cause

A payment was acked before any [mark](old-majority.md) covered it. If its only holders then forgot it, nobody knew that it had existed.

## The fix

[Hold the answer](../decisions/held-answers.md), and not the commit. An entry that some voter lacks is marked in the archive before anybody is told of it, so the old disks are refused when they rejoin.
An entry that every voter has is found on the third disk. It now [waits for a mark too](shortcut-forgotten.md), unless [the archive is out](outage-forgotten.md).
