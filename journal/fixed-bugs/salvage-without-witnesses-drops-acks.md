# Salvage without witnesses dropped acks that every disk held

Subject: Restores and audits

- **Outcome:** Fixed.
- **Test:** `without_witnesses_two_disks_of_three_give_the_last_ack_and_no_payment_that_lost`, `without_witnesses_no_ack_is_lost_under_load_and_splits_if_two_disks_of_three_survive`
- **Cost:** Without witnesses, each log is replayed twice.

## How it showed

An independent tester of a design review's suspicions (a model) killed everything just after 60 acks, and salvaged all three disks. All 60 were lost, and their rivals were acked.

## The cause

A disk learns of a commit only with its next write, and salvage took no more. One disk cannot tell its last entries from a deposed leader's.

## The fix

Several disks can. Each stores how its logs end, and the plan holds Raft's election among them: the furthest log of a majority has every committed entry, and could have committed the rest. The majority must hold in every membership since that log's last known commit.

Taking only what most disks hold would lose an ack that one of two surviving disks has. The witnesses' copies in the archive lag by a second, which is just the part that is wanted.

The rule needs disks that have forgotten nothing. A deposed leader's disk and a backup of another elect the loser's entries. The plan refuses those only if another source contradicts them.
