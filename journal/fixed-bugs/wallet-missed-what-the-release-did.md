# An upgraded wallet missed some of what 1.0.0 had done

Subject: SDKs and the wallet

- **Found by:** an independent tester of the clients and connectors (a model).
- **Outcome:** Fixed.
- **Test:** `refunds_from_the_coins_of_invoice_keys_count_also_if_an_earlier_release_made_them`, `a_copy_receives_no_coin_that_an_earlier_release_has_refunded_from_another` and `a_receive_that_was_killed_under_an_earlier_release_is_not_blamed_on_a_copy`.
- **Cost:** A backup's refund may read the whole feed once more, with a token that may see invoices' keys. `receive` searches until it has done so completely once.

| how it showed | the cause | the fix |
| --- | --- | --- |
| A backup repeated a refund, so 800 went back for 450. | 1.0.0 had paid it from an invoice's key with no change, which the main key's feed lacks. | A folder that finds such a coin spent out of its sight reads that key's feed, before it refunds an earlier payment. |
| A copy received a coin that was refunded in full. | It skipped the search while the coin was unspent, but 1.0.0 could refund from another. | It searches if it never has. Without the feed it still goes on, as 1.0.0 did. |
| "A copy has already taken that invoice", with no copy. | 1.0.0 marks a killed `receive` by a receipt in the history. | That now counts as an interrupted call. |

A copy that never knew the invoice's key cannot find the first kind of refund.
