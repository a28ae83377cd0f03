# Data of format 25 is opened as format 26

Subject: Upgrades

- **Decision:** A process that finds format 25 on its disk marks the disk with 26, and works in 26. It does not talk to 1.0.0.
- **Status:** In use, since format 27.
- **Key figure:** Some twenty branches on the format went, and a cluster of 1.0.0 needs one full stop.
- **What lost:** Keeping the branches, and changing the directory's state when it is loaded.

## The problem

A build serves the programs of the format before its own, but must open what any release has stored. With format 27, the old rule would have refused the data of 1.0.0.

## Options

| option | verdict |
| --- | --- |
| Work in three formats | The least work, but every branch on 26 would stay, for a build that nobody needs beside this one. |
| Have the directory's state say 26 once it is loaded | A replica of deabbc1e would still say 25, so replicas would differ. |
| **Leave the directory's state, and read 25 as 26 wherever it is used** | Chosen. Every type of 25 is one of 26, and the handshake already shows that each peer has 26. The next raise goes straight to 27. |

We built only the last. A shard still loads and applies the counts that format 25 kept for quotas, since replicas compare their whole state, but they decide nothing.

A rolling restart from 1.0.0 is not refused. The restarted process just finds no peer until most have followed, and its disk already shuts 1.0.0 out.

## What the safety fixes of format 27 cost

2702a933 has the checksums of payments, the comparison before a snapshot and the witnesses' read-back. We ran it in turns with deabbc1e on a 32-core EPYC without IFMA:
`retail` on six nodes with 20 million coins, at 150,000 a second for 40 s, with the archive on disk.

| | µs a payment | p50, ms | p99, ms |
| --- | --- | --- | --- |
| deabbc1e | 94.3, 93.9, 93.8 | 26, 35, 28 | 72, 326, 140 |
| 2702a933 | 98.7, 97.2, 93.6 | 26, 25, 29 | 72, 50, 112 |

So they may cost up to 4% of the CPU. The ranges overlap, and we did not measure the fixes apart.
