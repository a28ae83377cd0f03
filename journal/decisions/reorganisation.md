# Reorganising the code without changing what it does

Subject: The code and its documents

- **Decision:** Crates were regrouped and names changed mechanically, and we checked that behaviour and speed stayed the same.
- **Status:** Done. The moves and renames are ea0b2e0 to 4451aa9, and the refactoring measured here ends at 30752a7.
- **Key figure:** `retail` takes 95.0 µs of CPU a payment before and 93.3 after, which is within the spread of the runs.
- **What lost:** No other method was built.

To rename a type, we marked its definition deprecated and rewrote exactly the uses that the compiler then reported.
The simulator's seeds 0..150 gave the same fingerprint, 2390740039, and the same 13,951,034 events at 03ba1b5 and at 4451aa9.

We ran `tollgate bench --workload retail --nodes 6 --coins 10000000 --rate 150000 --seconds 25 --json` three times at each commit, alternately,
on a quiet 32-core EPYC without IFMA. [Every run](../../results/one-machine/reorganisation.csv) held the rate with no wrong answer.

| median (range) | CPU a payment, µs | p50, ms | p99, ms |
| --- | --- | --- | --- |
| before, f06ac2b | 95.0 (90.5 to 96.8) | 34.6 (33.5 to 34.8) | 56.6 (55.6 to 60.7) |
| after, 30752a7 | 93.3 (91.2 to 97.1) | 34.3 (33.8 to 34.8) | 56.8 (55.3 to 58.6) |
