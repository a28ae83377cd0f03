# Tests that changed when witnesses came

Subject: Testing

- **Decision:** The changes stand, but for those under [Restored](#restored).
- **Status:** Stands. A model that had written none of them read each change since 657d967a. [The last section](#changed-by-the-reviewer) has had no second reader.
- **Key figure:** Of 1,476 names of tests in 657d967a, three are gone, and each has a successor.
- **What lost:** Running every test both with and without witnesses, which would double the time of the suite.

## Restored

| test | what had been eased |
| --- | --- |
| `cluster/wallet.rs` | Every command had a deadline of 90 s in place of the default 15 s. |
| `check_rosters`, in the scenarios | In allowing for spares, it had stopped requiring three seats. |

## Weaker than before

- **Clusters without witnesses get fewer faults on real processes.** Most cluster tests, and all scenarios but `zone-loss` and `store-and-node`, now have witnesses. Yet a cluster that 657d967a formed has none.
  For those, the simulator's seeds, attacks and planted bugs remain, with the tests below that opt out, and `what_657d967a_has_stored_opens_whole`.
- **`no_status_is_wrong_in_a_run_with_an_accepted_loss` no longer shows its bug,** since its seed has taken another course. [Its entry](../fixed-bugs/wrong-not-found-in-one-seed.md) says so. No test guards that fix.
- **`rivals-amid-handovers` keeps its limit only without witnesses.** With them it is [expected to fail](../open-bugs/rivals-amid-handovers.md), and nothing bounds by how much.

## Removed

| test | successor |
| --- | --- |
| `an_owner_may_be_an_address_and_is_never_a_weak_key` | `the_rows_do_not_depend_on_how_they_are_written` and `a_file_that_could_be_misread_is_refused` |
| `the_readme_lists_exactly_the_open_bugs` | `the_manual_lists_exactly_the_open_bugs` |
| `the_index_of_bugs_lists_every_entry` | `each_index_lists_every_entry` |
| The seeds' branch "a late grant released" | The rule has gone. "A late grant resolved" must still be reached, and the model of claims plants the old rule as `LateGrant`. |

## As strict as before

| change | why |
| --- | --- |
| Cluster tests that opt out of witnesses | Only the cluster's constructor differs, so each runs just as it did. |
| Two tests of `import` | They expected success for a file that lacks a minted row, which was [the bug](../fixed-bugs/corrected-import.md). The totals are still exact. |
| `every_bad_row_is_named_with_its_fault` | Zero is now allowed, so `-1` takes its place. The overflow has moved to the test of refusals. |
| `an_invoice_is_settled_only_by_a_coin_that_was_paid_for_it` | It has the same refusals. The balance now includes the gift. `the_coins_of_invoice_keys_are_kept_received_and_spent` signs with an invoice's key. |
| The simulator's checks of twins, of current replicas and of releases, and assertions about rejoining | They are skipped only with witnesses, which have no such mechanisms. Every answer is still checked, and now a twin's too. |
| One leader for each term | With witnesses it counts only leaders that serve, since a voter may then forget its vote. |
| The simulator's excuses | They need a mark, so they never apply without witnesses. They excuse only waiting, and only after faults that the old simulator did not make. |
| The order of chosen marks, in the simulator | It goes by entries and not by counts, which reverted witnesses repeat. |
| The scenarios' record | It judges `maybe_lost` as `not_found` or `expired`, so a lost ack still fails. It would not notice a needless `maybe_lost`, which the simulator does. |
| The alerts' metrics, in Python | It also reads a witness and the other nodes, since no one process has every metric now. |

To see whether an opt-out hides a fault, we ran ten of those tests with witnesses. Three passed, six failed, and we stopped one. By reading, those seven wait for something that
only a cluster without witnesses does: an alarm of rejoining or of the panel, a floor in the archive, or service from old disks. `moved_archive.rs` and the scenarios `last-second` and `zone-and-store` have the like faults with witnesses.

## Changed by the reviewer

| change | why |
| --- | --- |
| The model of imports | Reserving a turn is one more step, and a run begins after reading any part of the feed. |
| `a_name_is_found_from_its_hash_and_another_spelling` | Its long name now has 22 letters, with a capital inside a word. Longer names are refused, as `a_long_name_that_is_respelt_mints_nothing` shows. |
| `a_shops_token_sees_its_invoices_and_no_other_payments` | It receives last, since the receipt is one more payment in the feed. |
