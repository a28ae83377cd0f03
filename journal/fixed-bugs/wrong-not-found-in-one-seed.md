# One simulated run answered `not_found` wrongly after an accepted loss

Subject: Recovery before witnesses

- **Outcome:** Fixed.
- **Test:** None fails without the fix. `no_status_is_wrong_in_a_run_with_an_accepted_loss` runs the seed, but the seed had taken another course before the fix was made.
- **Cost:** A leader that is leaving its group stays until it has judged an old tail.

## How it showed

`tollgate-sim --seeds 9205612` reported `Status(NotFound) is a wrong answer` at 27,490 ms, on 133e8b5e, cbb6d20e and 657d967a.

| ms | shard 78a60000, on 657d967a |
| --- | --- |
| 8,097 | A payment is applied. The shard lacks a voter and does not release it, so the client is told `overloaded`. |
| 22,530 | After damage to its log, n3 rejoins by an accepted loss, although it has lost nothing. |
| 23,478 | n2 becomes the era's first leader. It is the leaving member of an unfinished move. |
| 23,530 | n2 begins to hand over, although `stays_for_old_tail` is true. |
| 23,613 | n5 leads. As a successor it counts the tail as contested, and undoes four payments. |
| 27,491 | The status is `not_found`. |

No client had been told of those four. The simulator objects because it counts a payment as accepted once any replica has applied it. By reading, the same path could undo acked payments too.

## The fix

Handovers for balance and for speed asked `stays_for_old_tail`, and that of a leaving leader did not. It now does. On 657d967a, the seed passes with that one change.
We wrote no script for it, since a cluster with witnesses accepts no loss.
