# A hung process that woke beside an old disk could lose what its stand-in had acked

Subject: Replication, splits and moves

- **Outcome:** Fixed.
- **Test:** `a_twin_beside_an_old_disk_loses_no_answer`, `a_new_leader_inherits_no_shortcut_with_a_new_start` and `one_store_gives_the_shortcut_back_and_it_is_then_passed_on`, with the planted bugs `shortcut-with-new-start` and `inherit-with-new-start`.
- **Cost:** Each restart of a voter costs its shards a round, [unless its machine has stayed up](restart-in-an-outage.md). A shard whose voter reboots while every store is down answers nothing until one is back. A leader's envelopes grow by 9 bytes.

## How it showed

[The model](../decisions/held-answers-review.md#the-cure) found it, and it then showed on bare Raft groups. While the archive is down, B hangs and its stand-in rejoins. All three voters store a payment, which takes the shortcut.
A then goes back in time and is vouched for, C falls silent, and B wakes. A and B elect a leader that lacks the payment.

## The cause

No mark told the hung process from its stand-in, so it could pass a round.

## The fix

A leader that hears of a voter's new start takes no shortcut until a round has covered an entry that it appended afterwards. The hung process lacks that entry. A round in only one store counts once every voter has it.
A leader inherits the shortcut only with the starts that its predecessor had it with. The code is in `replica/new_starts.rs`.

The model has the leader append an empty entry for this. We use the next entry, since even an idle shard logs the time.

## Changed tests

The attacks `hidden-promotion` and `hidden-swap` now lose the marks in half of their runs, as `revival` does. Since answers are held, the marks would otherwise hide the planted bugs `skip-promoted` and `skip-newcomer`.

## Review

An independent reviewer found both changed attacks as strict. Half of their runs keep the marks as before, the others take a defence away, and the checks are the same.
