# `old-ledger` counted an expired payment as unanswered for 30 s

- **Outcome:** Fixed. The test was wrong.
- **Test:** the scenario itself.
- **Cost:** It no longer fails if a payment takes between 5 and 30 s.

A run of CI failed with "84 payments took longer than 30s". We ran the scenario on 9b92fcfe six times, two at once on six cores that builds also used. Three runs failed so, with 3, 3 and 85 payments, and each time just that many had expired.
In the two records that we read, no payment waited even 10 s for its final answer. In the run with 85 they expired with every node up, while the machine was starved.

The scenario's payments live for 5 to 6 s, so that the horizon passes them. The load took `expired` for no answer. So the check that says 30 s demanded 5, which no promise does.

The payer now signs such a payment again, with the same inputs and outputs, and so are its descendants. It must be accepted within 30 s of its first planned time. Counting `expired` as an answer would have been less strict: a cluster that accepted nothing would pass.

| crowding | runs | result |
| --- | --- | --- |
| Two on six cores, with fewer builds | 8 | All passed, and nothing expired. |
| Two on four cores, at a load of up to 200 | 6 | Three passed, with 1,187, 583 and no payments signed again. Three failed otherwise, as the load ran out of coins or the archive could not answer. |
| Three on two cores, beside builds | 6 | All failed, and the two that we read had done so in the set-up. |

So the scenario still needs about two cores of its own.
