# A wallet that was set to have no index could pay a request that a copy had paid

Subject: SDKs and the wallet

- **Found by:** the developer of the wallet (a model). A tester (a model) showed it on real processes, with an index that was only down.
- **Outcome:** Fixed. No folder pays a request for an amount until an index has answered it. No release had the bug.
- **Test:** `a_first_mint_without_the_index_lets_no_copy_pay_a_request_again`, `a_first_mint_while_the_index_is_down_lets_no_copy_pay_a_request_again` and `no_folder_pays_a_request_before_an_index_has_answered_it`.
- **Cost:** In a ledger without an index, a request is paid by `pay ADDRESS AMOUNT --reference TEXT`, which pays every time. The refusal says so.

A new folder with no index took its first mint for the key's first coin, which all copies must spend to pay a request. If the key had been paid before, a copy with an index knew of an earlier coin. Their payments then shared no coin. No answer of the nodes shows the earlier coin, so the wallet cannot know, and refuses.

Our first fix only stopped an index that was down from passing for none. Marking the mint, so that copies spend its heir too, leaves out a copy whose last answer is older than the mint.
