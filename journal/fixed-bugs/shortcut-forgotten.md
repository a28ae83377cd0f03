# Two voters that forgot an answer which every voter had could spend a coin twice

Subject: Recovery before witnesses

- **Outcome:** Fixed.
- **Test:** `two_voters_that_forget_an_answer_which_took_the_shortcut_are_noticed`, `a_shard_whose_machines_are_all_reverted_releases_no_rival_of_a_marked_entry`, the tests of `old_starts/shortcut.rs` and of the archive's `prompt_marks.rs`,
  the model's `marks_first.rs`, and the planted bug `shortcut-without-outage`.
- **Cost:** Every answer [waits for a round in the archive](answers-wait-for-the-archive.md), reads included. The first answers of an outage wait up to half a second. An idle shard makes one round every 5 s, for the entry that logs the time,
  since `expired` and the feed's watermark rest on it. No format has changed.

This fixes every answer that is given while every store makes its rounds promptly. What is answered [while the archive is out or slow](outage-forgotten.md) can still be forgotten, and so can an answer whose mark is
[in one store only](../limits/mark-in-one-store.md), if that store is then down.

## The cause

[Held answers](../decisions/held-answers.md) took a shortcut whenever every voter had the entry, and the mark followed up to a second later. That is safe while one voter remembers and is asked. It was not if all three went back,
or if two did and were vouched for, or if a reverted machine met an old disk.

A leader that had the shortcut read no marks either. If the machines were reverted with their memory, nobody rejoined, and so even a payment that the marks had long covered got a rival.

## The fix

Marks come first. A leader has the right to the shortcut as before, but uses it only while the archive is [out](../retired/replication-without-witnesses.md#when-the-archive-is-out) for its lane. These edges shaped that rule.

| edge | what the code does |
| --- | --- |
| A machine resumes from a snapshot with dead connections, or with a clock that has jumped. | One failure does not open the shortcut, and lateness is counted in the ticks that the lane has taken. |
| It resumes with a probe that its later life has replaced, so it distrusts a directory for up to a second and all its rounds fail. | After a failed exchange, a node reads the marks in any store that can be read. They only stop a leader. That covers a full archive too. |
| It resumes with the verdict that the archive is out. | Where exchanges failed quickly, each answer waits for one of its own. Otherwise the verdict [stands](reverted-into-an-outage.md) until the first prompt exchange or a sign of the revert, or for 300 ms without any exchange. |
| One of two stores is down, or hangs. | The other's round counts once every voter has the entry. A store that hangs delays one exchange by 350 ms, and is then left out. |
| One store is slower than the other. | A round used to wait 50 ms for it. It now waits until 350 ms have passed, so that both have the mark. |
| The archive is slow. | Half a second is about the most that the claim protocol bears. With rounds of 500 ms, the longest contest of 12 seeds took 8.4 s of its 10 s. |
| A shard has one replica. | It follows the same rule, so its only disk is now noticed however little it goes back. |
| The directory | Its answers are not held, as before. |

The fix exposed two faults. With rounds of 400 ms and every voter up, rivals had no winner for 30 s, which [renewals now prevent](claims-on-a-slow-archive.md). And a shard stopped for marks that former members had left in the folder of the node that it had last removed,
where it used to go on. A round now reads that folder only until a round has covered the removal, which is all that the model of moves needs.

## Attempts that failed

In the model, we tried asking for a partner that has itself rejoined, and recording each start in the archive. Both failed. What the restarted voters and the archive see is the same as after a power cut just before the payment.
Without any shortcut the model finds no wrong answer, but no payment would go on in an outage.

## What was checked

The independent checker took every node back by under a second, beside a working archive. On an early form of the fix the shards refused, and no answer was wrong.
The model's ignored test `marks_first_holds_in_wider_searches` has not been run.

## Changed tests

- `a_new_shard_does_not_begin_in_a_history_that_cannot_release_its_split` stopped the archive once the split was applied, and counted on the 50 ms for which a leader waited before a round. It now stops the archive before it orders the split.
- The attacks `crowded-crash`, `crowded-step-down`, `crowded-split` and `slow-log` must bring their payments to a certain step before an election can interfere. They failed in that preparation when a seed drew a slow archive, which no payment
  used to wait for. Their rounds now take no time, and their checks are the same. Their old forms are kept too.
- In `twin-as-new-member` the planner undid the script's second move, in 4 seeds of 100. Its rounds now take at most 150 ms, and its old form is kept too.
- Five attacks [miss their limits on time](answers-wait-for-the-archive.md). Their old forms are kept, and are expected to fail.
- Three tests of a reverted leader's acknowledgements and reads now also run in an outage. The marks would otherwise make up for the rules that they test, and two planted bugs went unnoticed.
- In the model of moves, a round reads the removed node's file only until a round has covered the removal, as the code does.

## Review

An independent reviewer read the change, and found that this entry claimed too much: every answer "while a store works". The cases that it left out now have tests that are expected to fail, under
[a slow archive](outage-forgotten.md) and [a mark in one store](../limits/mark-in-one-store.md). Nothing showed an operator that a slow archive had opened the shortcut. Each lane now logs a warning, once a minute.

The reviewer found no fault in reading a removed node's marks only until a round has covered the removal. A fork from before the removal reads the folder of the leader that made that round, or has to make a round for a change of its own first.

| changed test | verdict |
| --- | --- |
| The split that cannot be released | As strict. It still needs a split that is applied and not released. With the old timing the split is now released, so a new shard rightly begins. |
| `crowded-crash`, `crowded-step-down`, `crowded-split`, `slow-log`, `twin-as-new-member` | Eased, and their old forms ran nowhere. [They run again.](answers-wait-for-the-archive.md#review) |
| The five attacks with limits on time | Their old forms stopped at the first late answer, before the closing checks. They now go on. |
| A reverted leader's acknowledgements and reads | Stricter, since the old cases are kept. |
| The model of moves | It matches the code. A history stops at its first answer there, so only a fork from after a covered removal meets the new rule. |
