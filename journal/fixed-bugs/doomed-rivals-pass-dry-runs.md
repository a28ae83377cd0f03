# Doomed rivals passed their dry runs, and kept a coin from its owner

Subject: Claims and rivals

- **Outcome:** Fixed.
- **Test:** `doomed_rivals_cannot_pass_their_dry_runs_and_keep_a_coin` in the simulator.
- **Cost:** A payment that has met a rival waits one round of Raft more for a parent that is still queued. Other payments make no dry run.

## How it showed

Each rival named an output of a parent that would be refused when it was applied. With no fault, and the rivals' node 2 s behind in time, the owner waited for 32 s.

## The cause

A leader assumes that the outputs of a queued parent will exist, so that a child can enter the log right behind it. Dry runs assumed so too. So the rivals passed,
took the contested coin with their older tickets, and failed only afterwards.

## The fix

A dry run waits until its parent is applied. It also waits for a queued Commit that would spend its coin. This changes only screening, and every write is judged again when it is applied.

## Review

An independent reviewer read how a waiting dry run is woken, and found nothing. The test had 12 seeds and two cases, where the one that first showed the bug had 24 and three. It has those again, and passes.
