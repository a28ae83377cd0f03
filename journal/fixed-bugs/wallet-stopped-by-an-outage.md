# A wallet paid no request and took no invoice while any shard or the archive was down

Subject: SDKs and the wallet

- **Found by:** an independent tester of the wallet's fixes (a model). It came with [the rule for doing a thing once](../decisions/once-in-the-wallet.md).
- **Outcome:** Fixed for requests, in a wallet that [has searched once](../open-bugs/wallet-needs-the-index.md).
- **Test:** `one_copy_goes_on_without_the_feed_and_the_other_waits_for_it`, `copies_do_nothing_twice_while_the_feed_comes_and_goes` and `wallets_that_have_searched_once_go_on_without_the_feed`.
- **Cost:** All receipts of a wallet are now rivals, so tills take turns, about one a second. Of 36 invoices that 12 tills took at once, 5 were told to repeat the command after 15 s, in one run on a busy machine. In an outage each command first waits 3 s for the feed.

## The cause

The wallet demanded a search that reached the present, which needs every shard, and soon the archive too. Safety never needed that. If a copy has done the thing beyond the search, it has spent the anchor, and the ledger rejects the second payment.

## The fix

A wallet goes on if its anchors are unspent. Two more changes let it know them without the feed. Receipts no longer prefer their invoice's first coin, which only the feed can show. And an anchor's change takes its place, so a wallet with one coin can pay a second request.

An independent tester (a model) then showed that a killed `receive` hid the anchor's successor. The wallet now asks whether that receipt was accepted: see `a_killed_receive_does_not_stop_a_wallet_that_lacks_the_feed`. Reading a customer's archived payment still needs the archive, as in 1.0.0.

Refunds went on too at first, and we undid that. The same tester got 500 back for 250, since Python's client of 1.0.0 refunds without spending the anchor. For the same reason, [`receive` no longer goes on either](receive-missed-a-refund.md).
