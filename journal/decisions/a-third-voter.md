# A third, temporary voter would help the typical payment, and not a starved team

Subject: Overload and slow machines

- **Decision:** We do not build a voter that only logs. A starved team must shed its clients first.
- **Status:** Only modelled.
- **Key figure:** With a zone down and 36 teams, a voter on a machine of its own takes the payments over 100 ms from 25% to 17%, for half as many nodes again. On a machine that is there already it gains nothing.
- **What lost:** Both places for the voter.

## The problem

With a zone down, a commit needs both nodes of its team, so nothing can go round a follower that its host has stalled. Once, [both nodes of one team were starved](where-the-time-goes.md#on-noisier-hosts), and p99 was 12.7 s.
A third voter in a surviving zone would let a leader take the quicker of two acknowledgements, as it does with every zone up. It would only log: it applies nothing, serves no client and never leads.

## The method

We extended a discrete-event model of a payment's waits under `gateways`. It is a throwaway of 570 lines of C, and is not in this repository.
A machine has two cores, which its host stalls for lognormal times. Every packet, turn, sync and batch of signatures is a job on a thread. Costs and stalls were fitted by trial to 1.2.0's runs.

| p50 / p99, ms | measured | the model |
| --- | --- | --- |
| 18 teams, all up | 59–66 / 116–183 | 61 / 116 |
| 18 teams, a zone down | 77–83 / 160–186 | 74 / 171 |
| 36 teams, all up | 63 / 148 | 62 / 128 |
| 36 teams, a zone down | 87 / 211–272 | 77 / 206 |

- The leader sends each append to the voter too, and asks the witnesses to mark it once its own sync and either acknowledgement are done. The voter pays a follower's costs for packets, reading and syncing.
- The voter has **its own machine,** whose host is drawn like any other, or stands on the **next team's follower.**
- A starved node loses 49% or 64% of its time, as those two did. Clients have either settled away from it, or have not moved.
- Each team gets 13,889 payments a second. Each figure is of twelve sets of hosts, for two seconds each. p50 is their mean, and p99 the mean of the middle six.

## The figures

All have a zone down. Cells are p50 / p99 in ms, and the share of payments over 100 ms.

| | no voter | on its own machine | on another follower |
| --- | --- | --- | --- |
| **18 teams,** usual hosts | 74 / 171, 19.9% | 69 / 150, 12.8% | 78 / 169, 22.7% |
| one follower starved | 78 / 186, 25.2% | 72 / 161, 16.3% | 81 / 179, 26.8% |
| one team starved, its clients gone | 81 / 249, 29.6% | 76 / 246, 21.8% | 84 / 250, 31.9% |
| one team starved, with its clients | 82 / 1,103, 34.8% | 76 / 1,134, 28.6% | 86 / 1,167, 36.8% |
| usual hosts, followers relieved | 66 / 151, 10.7% | 62 / 131, 6.1% | 65 / 141, 8.2% |
| **36 teams,** usual hosts | 77 / 206, 24.6% | 71 / 202, 16.8% | 78 / 218, 24.2% |
| one follower starved | 78 / 213, 26.2% | 72 / 205, 17.4% | 79 / 223, 25.9% |
| one team starved, its clients gone | 80 / 288, 28.9% | 73 / 288, 20.5% | 81 / 330, 29.3% |
| one team starved, with its clients | 80 / 932, 32.0% | 74 / 987, 25.3% | 82 / 999, 32.2% |
| usual hosts, followers relieved | 70 / 192, 17.5% | 66 / 193, 11.2% | 69 / 196, 13.4% |

"Followers relieved" models five changes: leaders take more clients, replies ride with appends, a follower acknowledges before it applies, a message takes the next stop's corner, and an Offer has up to 32 claims.

- **On its own machine it takes 4 to 7 ms off the median,** and a third off the slow share on usual hosts. It is idle, so its acknowledgement is the first three times in four. No p99 comes near 100 ms.
- **It does nothing for the p99 of a starved team.** We had expected most there. But the leader is starved too, and every entry, claim and relayed message still passes it. Moving that team's clients away takes p99 from about 1,000 ms to under 300.
- **On another follower it costs what it gains.** Followers are the fullest machines, and it adds 0.05 to 0.07 cores to each, and 0.04 to each leader. Once they are relieved, it takes about a quarter off the slow share, with no new machine. That is the only form worth another look.

## What the model leaves out

- It has no retries, credit, elections or clients that move. So it shows a starved team's queue, and not the collapse that we measured.
- A payment that is unanswered 450 ms after the end counts as 999 ms. That is 1 to 3% of those in the rows "with its clients", so their p99 only says "about a second or more".
- At 36 teams one set of hosts has a p99 of 170 ms and another of 566, so go by the shares.
- It does not charge for the follower that may now fall behind, or for adding and removing the voter. That changes a shard's voters during an outage, which is a rule of safety and would need a model of its own.
