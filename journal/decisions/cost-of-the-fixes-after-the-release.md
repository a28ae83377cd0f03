# What the fixes since 1.0.0 cost the main job

- **Decision:** Keep them, and tune nothing.
- **Status:** Measured at 3104cdc5.
- **Key figure:** A median of 93.3 µs of CPU for a payment, against 92.9 at 9b92fcfe.
- **What lost:** Nothing.

The README's command ran on one virtual 32-core machine with no other work, three times for each commit, in turns. Every run accepted 150,000 payments a second, with no wrong answer, and passed its audit.

| commit | p50, ms | p99, ms | CPU for a payment, µs |
| --- | --- | --- | --- |
| 9b92fcfe | 30.8; 29.3; 30.3 | 124; 82; 106 | 92.9; 93.8; 92.0 |
| 3104cdc5 | 28.4; 27.5; 27.8 | 73; 80; 86 | 94.0; 93.3; 91.0 |

That job uses no wallet, index, feed or cold start, where the fixes do cost something. Each bug's entry says what.
