# An export that is made while ledger time lags can hide a new wallet's payments

- **Found by:** a developer (a model), while fixing [its commoner form](../fixed-bugs/birth-by-the-wall-clock.md). It has been shown only against a stub of the ledger.
- **Outcome:** No fix has been built.
- **Test:** `no_copy_pays_a_request_that_emptied_the_wallet_before_the_export`, which is expected to fail.
- **Still open:** a copy of a wallet can pay a request again, or take an invoice again for a second payment.

It takes all of these. Ledger time is over an hour behind, as after a long outage. A wallet is made, acts and spends its last coin. An export is made while ledger time is still an hour before the wallet's birth. An index begins from that export, and a copy that never saw the act asks it.

By reading, 1.2.0 has this too, unless the key again held a coin an hour before its birth, by ledger time. Then it refused everything for good, which was half of the commoner bug. So that fix has widened this one, and the test's own case is new.

## Why it stays

The wallet compares its birth, by the wall clock, with the export's timestamp, so the export seems to be the older. `wallet new` asks no cluster, so it cannot note ledger time. A time that is noted at the first contact would differ between copies.

A fix needs the export to record the wall clock, and the index to give that beside `start_us`.
