# Why `old-ledger` fails on a starved machine

Subject: Testing

- **Decision:** The scenario stays as strict as it was. Its message now says how many of the failed payments expired.
- **Status:** It still fails if other work starves it.
- **Key figure:** Three runs of six failed, two at once on six cores that builds also used.
- **What lost:** A payer that signs again (41b506ca).

A run of CI failed with "84 payments took longer than 30s". Our three failures on 9b92fcfe had 3, 3 and 85 such payments, and each time just that many had expired.
In the two records that we read, no payment waited even 10 s for its final answer. The 85 expired with every node up, while requests took over 3 s for about six seconds. We did not trace that spell further.

The scenario's payments live for 5 to 6 s, so that the horizon passes them, and the load counts an expired one as unanswered. So the check that said 30 s demands 5.

We had the payer sign such a payment again, and demanded that it be accepted within 30 s of its first planned time.

| crowding | runs | result |
| --- | --- | --- |
| Two on six cores, with fewer builds | 8 | All passed, and nothing expired. |
| Two on four cores, beside builds | 6 | Three passed, with 1,187, 583 and no payments signed again. Three failed otherwise, as the load ran out of coins or the archive could not answer. |
| Three on two cores, beside builds | 6 | All failed, and the two that we read had done so in the set-up. |

[The second reader](review-of-changed-tests.md) found that weaker, since a stall of 6 to 30 s would pass. So we undid it.
