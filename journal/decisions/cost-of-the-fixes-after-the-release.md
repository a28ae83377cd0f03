# What the fixes since 1.0.0 cost the main job

Subject: Speed

- **Decision:** Keep them, and tune nothing.
- **Status:** Last measured at b97bdc1b.
- **Key figure:** A median of 93.6 µs of CPU for a payment, against 92.6 at 9b92fcfe.
- **What lost:** Nothing.

The README's command ran on one virtual 32-core machine with no other work, three times for each commit, in turns. Every run accepted 150,000 payments a second, with no wrong answer, and passed its audit.

| commit | p50, ms | p99, ms | CPU for a payment, µs |
| --- | --- | --- | --- |
| 9b92fcfe | 30.8; 29.3; 30.3 | 124; 82; 106 | 92.9; 93.8; 92.0 |
| 3104cdc5 | 28.4; 27.5; 27.8 | 73; 80; 86 | 94.0; 93.3; 91.0 |
| 9b92fcfe again | 30.6; 30.8; 28.3 | 93; 136; 100 | 96.7; 95.4; 91.7 |
| 78803504 | 28.4; 28.8; 28.0 | 90; 86; 77 | 96.6; 96.3; 94.5 |
| 9b92fcfe again | 30.1; 27.8; 29.3 | 102; 84; 365 | 94.1; 88.6; 92.6 |
| b97bdc1b | 27.4; 29.3; 28.9 | 76; 80; 94 | 94.5; 93.6; 92.0 |

In the last six runs, a coin took 77 to 78 bytes, against 74 to 77 at 9b92fcfe.

That job uses no wallet, index, feed or cold start, where the fixes do cost something. Each bug's entry says what.
