# Four small changes and a shorter beat

Subject: Speed

- **Decision:** Replies reach a follower only with its entries. A follower acknowledges before it applies. A message takes the corner whose stop comes next. An Offer may have 32 claims. A grid's beat is 8 ms, with closer stops.
- **Status:** In use. A model had proposed the first four, and a fifth that [lost](leaders-with-room.md#small-clients-should-stay-off-the-leaders).
- **Key figure:** On 63 machines with a zone down, three turns had a p50 of 56, 56 and **65** ms, against 7648fcd8's 59, 61 and 62. That was before the shorter beat, which takes off 1 to 4 ms more.
- **What lost:** Beats of 5, 6, 7, 10 and 11 ms, clients that send when they are answered, clients that gather for less time, and leaving a silent corner sooner.

## How we measured

Each change is worth about a millisecond, and the hosts move a run by ten. So the changes took turns of two or three seconds within one run, by the wall clock and in shuffled rounds. The switches were never on the main line.
The load was `gateways` at 13,900 payments a second for each team, with a zone down and the archive discarded, unless a table says otherwise. Cells give p50 / p99 in ms over all of a form's turns, and the share of payments over 100 ms.
The machines had two cores and IFMA. Every build had the same generator, which signs on threads that do not send. We count none of that as a gain.

## Each change by itself

| 63 machines | 6 turns each | 16 turns each | the median follower in the second: cores; packets a second |
| --- | --- | --- | --- |
| none | 59.1 / 107.5; 1.8% | 65.5 / 130.6; 6.6% | 1.32; 4,004 |
| replies ride with the entries | 59.6 / 110.1; **2.1%** | 64.3 / 123.9; 5.2% | 1.28; 3,368 |
| acknowledge, and then apply | 58.6 / 104.4; 1.5% | 64.8 / 122.9; 5.4% | 1.38; 4,058 |
| the next stop's corner | 58.4 / 101.9; 1.2% | 64.8 / 126.5; 5.4% | 1.31; 4,048 |
| all three | 59.6 / 106.0; 1.6% | 64.5 / 127.0; 5.7% | 1.28; 3,454 |

**No single gain in the wait is beyond the noise, and the three do not add up.** We kept them since five of the six cells lean the same way, and since the three together won in both of these runs too:

| ten turns each, every zone up | none | all three |
| --- | --- | --- |
| `gateways` at 250,000 a second | 55.3 / 106.0; 1.5% | 54.3 / 90.1; 0.4% |
| `retail` at 500,000 | 58.4 / 136.2; 6.2% | 58.4 / 127.0; 5.0% |

The saving in packets is certain: a sixth of a follower's, and up to a fifth of a leader's.

**We did not time the wider Offers by themselves.** They touch 0.6% of the payments, which these turns cannot show. A prototype had taken twenty inputs from 132 ms to 113. A home of format 27 asserts the old limit, so they wait for format 28.

## The beat

A form gives the beat, and the row's, the column's and the entries' stops. All but the first column have the three changes.

| | 63, without them | 63, beside a starved witness | 63 | 126 | the full ledger |
| --- | --- | --- | --- | --- | --- |
| 9: 4, 7.4, 10.8, as before | 59.1; 1.8% | 69.1; 10.2% | 64.5; 5.4% | 57.9; 1.2% | 61.2; 4.0% |
| **8: 3.2, 5.8, 8.4** | | 68.1; 9.3% | 62.2; 4.5% | 53.8; 1.1% | 58.4; 3.6% |
| 7: 4, 7.4, 10.8 | 56.8; 1.1% | 68.6; 12.9% | 62.0; 3.9% | 54.3; 1.2% | |
| 6: 4, 7.4, 10.8 | | | | 54.3; 1.5% | |
| 5: 3, 5.5, 8 | | 65.0; 8.1% | 58.1; 4.3% | | |
| 10: 4, 7.4, 10.8 | 61.7; 2.3% | | | | |
| 11: 4, 7.4, 10.8 | 65.3; 3.7% | | | | |

Cells give p50 and the share over 100 ms. In the third column, clients also sent when they were answered. The second column had only two of the changes, and four more forms between these, of which none did better.

A shorter beat lowers the median, and costs a leader 0.01 to 0.06 of a core at 8 ms, 0.07 at 7 and 0.18 at 5. That tells once leaders are full. With `retail` at 500,000 on 63 machines, 7 ms took the share over 100 ms from 5.0% to 6.9%.
Overloaded, 7 ms accepted 701,000 and 692,000 a second, against 721,000 and 740,000 with no change at all. A beat of 8 ms lost nothing at a million a second on the full ledger: 81.4 / 256 against 81.9 / 261.

**These hosts were quiet.** The stops now lie 2.6 ms apart, and on [noisier ones](missed-stops.md#what-a-trip-takes) a tenth of the trips took 3 or 4 ms. There the old form may be the better one. We have not run the new one in an overload either, nor a sweep's chain on a grid, whose links may now take different corners.

## What lost

| | with it | without |
| --- | --- | --- |
| A client sends when an answer comes, so that its packet carries the acknowledgement of TCP too. | 64.5 / 127.0; 5.4% | 64.5 / 127.0; 5.7% |
| A client gathers for five eighths as long. | 72.2 / 145.4; 14.2% | 69.1 / 137.2; 10.2% |
| A corner is left after 20 ms of silence, and not 60. | 60.4 / 117.8; 3.1% | 59.1 / 107.5; 1.8% |

The first had looked like the best of twelve forms, in a run of five turns each. It was not, in sixteen.

## In turns with 7648fcd8

Each turn had a fresh cluster of 63 machines. The new build had the four changes, [leaders as doors](leaders-with-room.md) and the old beat. Both had the new client in their generator.

| | 7648fcd8 | new | the aim |
| --- | --- | --- | --- |
| `gateways` at 250,000 with a zone down, 25 s: p50 | 58.9, 62.0, 60.7 | **64.5,** 55.8, 56.3 | 0.85 times: missed |
| p99 | 120, **163,** 134 | 153, 97, 102 | |
| over 100 ms | 3.1%, 8.4%, 5.7% | **11.3%,** 0.8%, 1.2% | two thirds: met in two turns |
| the slowest payment when that zone is killed, s | 0.97, 1.11, 0.95 | 1.22, 0.66, **1.34** | no worse: not shown |
| two signers and many forgeries at 400,000, 10 s: p99 | 126, 148, 139 | **152,** 135, 129 | |
| offered 1.1 million for 8 s: accepted | 654,000, 590,000 | 723,000, 676,000 | no worse: met |

In our worst turn, the host took 60% of one witness's time and 47% of one follower's. In 7648fcd8's turns that witness lost up to 36%, and in our good turns no machine lost over 16%. So **the hosts' spells explain much of both differences.**

## Wrong guesses

- **That the hosts always make a p99 of 100 ms impossible.** On quiet ones, 63 machines with a zone down had 97 and 102 ms.
- **That a beat should be long enough for a slow commit.** Those of 10 and 11 ms lost, since the typical commit took 9 ms here, and not 14.
- **That the pause between responses would become needless.** Without it, nodes sent more packets for no gain.
