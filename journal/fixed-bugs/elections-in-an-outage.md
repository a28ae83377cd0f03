# Two elections in a row stopped a shard while the archive was down

Subject: Recovery before witnesses

- **Outcome:** Fixed.
- **Test:** `a_shard_goes_on_in_an_outage_after_two_elections_in_a_row`. `a_reverted_leader_that_overwrites_a_released_entry_inherits_no_shortcut` and `a_leader_inherits_no_shortcut_beside_a_rival_of_its_term` guard its safety, each with a planted bug.
- **Cost:** The wire and storage formats have changed, together with those for [restarts](restart-in-an-outage.md).

An election that [overwrites a follower's entry](overwritten-in-an-outage.md) still waits.

## How it showed

The independent checker saw a claim last 33.7 s when a zone was lost during an outage. Acks stayed at 30% of the offer after every voter was back.

## The cause

Without a round, a leader could answer only if the term just before its own had released an entry. A leader in between might have overwritten an entry that a twin had released, and nobody remembered whether one had.

## The fix

Now each replica remembers the highest entry that it has stored and then given up, and every envelope names it. An entry that a round has released was on a voter that has forgotten nothing. That voter still has it, or knows that it was overwritten.
So a leader inherits the shortcut once every voter has its first entry, if nothing was overwritten above its released position. The number of terms in between no longer matters. `replica/inherit.rs` has the whole rule.

A deposed leader leaves out the entries that it made and had not applied, as before. A candidate that lost the term may now testify to the winner, so a split vote costs nothing either.

## Attempts that failed

We first dropped the testimony about votes, since a follower already refuses a second leader of its term. The model spent a coin twice in three terms: a reverted voter wins the same term, gets no acknowledgement,
and then wins the next term with a log that seems as new. `an_heir_needs_the_testimony_of_every_voter` has those steps.

## What was searched

These searches of the code's rule ended with no wrong answer. A restart may be a reboot or lie within a run.

| faults | also searched with | most states |
| --- | --- | --- |
| A vouched twin, an old disk with a vouch, or a reverted leader or follower | Three terms, or a restart | 77 million |
| Two old disks | Three terms, or a restart | 169 million |
| A twin beside an old disk, in three placements | Nothing more | 11 million |

Without the round after a new start, which only refuses more, the first two rows were also searched with delays and lost elections, and with two stores. A twin beside an old disk, together with a restart, had not finished when we stopped the searches after 35 minutes, and had found nothing.
The model has no snapshots, moves or splits.

The independent checker's schedule of pauses, cuts and a kill in an outage now keeps every promise.

## Changed tests

The model's rule of inheritance was replaced with the code's. Its searches are the same, with more added, and three tests of its parts have changed.

| test | what became of it |
| --- | --- |
| `an_heir_must_contain_the_log_of_each_witness` | It is `an_heir_must_ask_what_has_been_overwritten`, with the same search. |
| `an_heir_must_follow_a_term_that_has_released_an_entry` | It is `an_heir_must_hear_of_what_a_term_in_between_has_overwritten`, with the same steps. |
| `a_witness_must_have_synced_unless_its_restart_ends_the_shortcut` | It is gone with its step. A leader now needs a synced acknowledgement from each witness, and a testimony ends with the start that gave it. |

The simulator used to refuse any release with no round in its term, unless the term before had released an entry. It now refuses that if a follower's entry was overwritten in between.
It also checks what it did not before: that nothing is released without a round after a voter has begun a new run. It still catches `shortcut-without-round`.

## Review

An independent reviewer read the rule against snapshots, splits, moves and eras. They found [three ways in which a snapshot got past it](snapshot-replaces-a-released-entry.md), which are fixed. They tested nothing new for the other three.

The two renamed tests of the model are as strict. The removed one guarded a step that the code no longer has. The simulator's check had to be relaxed, but it excused more than the rule does: adjacent terms, and every node that had ever rebooted.
It now excuses only what a node had synced before its present run, and nodes that have had a twin.
