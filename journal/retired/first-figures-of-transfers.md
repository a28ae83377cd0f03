# The first figures of transfers

The manual gave these for the scenario `transfers`, until a quiet machine had been measured.

These are single runs on 32 virtual cores that **other work overloaded,** at the load averages shown. No quiet machine has been measured, nor two servers.

| | load about 80, files in memory | load 110 to 140, files on disk |
| --- | --- | --- |
| 4,000 callers among 100,000 wallets: transfers a second | 14,203 | 8,123 |
| their p50 and p99, ms | 269, 612 | 423, 998 |
| CPU for each, of the index and of PostgreSQL, µs | 68, 151 | 61, 156 |
| 1,000 callers of one merchant who starts with one coin: transfers a second | 7,433 | 4,559 |
| their p50 and p99, ms | 122, 785 | 207, 464 |
| A payout to 100,000 payees, s | not run | 7.3 |
| Paying a whole balance of a million coins, s | not run | 19.2 |
