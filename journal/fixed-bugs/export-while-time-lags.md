# An export that was made while ledger time lagged hid a new wallet's payments

Subject: SDKs and the wallet

- **Found by:** a developer (a model), while fixing [its commoner form](birth-by-the-wall-clock.md). That fix had widened it.
- **Outcome:** Fixed. By reading, 1.2.0 has it.
- **Test:** `no_copy_pays_a_request_that_emptied_the_wallet_before_the_export`, `no_key_or_refund_from_before_the_export_is_forgotten` for the index's part, and `an_amount_is_seized_once_however_many_coins_and_runs_it_takes`.

Ledger time was over an hour behind, as after a long outage. A wallet was made, and paid a request with its last coin. An index then began from an export, and a copy of the wallet paid the request again. Real processes showed that too, after an outage of five hours by libfaketime.

**Cause.** The wallet compared its birth, by the wall clock, with the export's timestamp. So the export seemed to be the older.

**Fix.** Only wall clocks are compared. A database notes the wall clock when it begins, which is after every payment of its export, and `payments` gives that as `start_clock_us`. A key is new only if it was made over an hour later. Otherwise the wallet refuses.

**Elsewhere.** `seize --amount --since DATE` looked for earlier runs from that timestamp on, so it took an amount twice if the first run had an earlier timestamp. The date now only says whether the order is newer than the index, and the command reads all that the index has.
`--ordered-at` is already compared with the restoring machine's clock, and `feed --since 10min` goes by ledger time. A date that is given to the feed or to a statement selects timestamps, and nothing is paid by it.

**What lost.**

- A wall clock in the export, which we first thought was needed. The index goes on from the export to the archive's watermark, so that clock would be too early.
- A bound from the export's longest lifetime of a payment. After a week's outage it would refuse each new wallet for a week after any later export.

**Cost.** One more query of one row for each page of payments, only at an index that began from an export. It was not timed.
A database of 1.2.0 notes the time of its upgrade. So a folder that is older than that, and has not yet read past the export, needs an index with the whole feed.
A folder that has already skipped payments does not go back for them. The index's clock and the wallet's must agree within an hour.

An independent tester (a model) showed the case of `--since` on real processes too, where one run for 25,000 took 81,920. Its script passes with this fix.
