# A payout began without the money, and four other faults of transfers

Subject: The index and webhooks

- **Found by:** a tester (a model) who had written none of them.
- **Outcome:** Fixed. No release had them. No key paid twice at a true index.
- **Test:** See the table.

| fault | the rule now | test |
| --- | --- | --- |
| A payout went by a balance that lacked a transfer acked just before. It paid 2,000 of 2,001 payees, and was refused. | Its first part waits for the present, which costs about a second. | `a_payout_does_not_begin_if_an_earlier_transfer_has_left_too_little` |
| A key that had refunded a part said `paid` to a call for all that is left. | Those are other terms, told apart by the nonce. | `refunds_at_once_never_exceed_their_sale` |
| With a `max_lifetime_s` of 20, the index's reservations were too far ahead, so `wallet refund` hardly ever got a live body. Four of six runs of the test failed. | A reservation may always live a minute. Ten of ten runs then took 47 to 55 s. | `a_refund_that_is_lost_for_good_is_made_again` |
| Given two bodies for one payee by a mock index, Python, Go and TypeScript signed both and paid twice. Rust had the same code. | No SDK signs an answer whose bodies overlap. Across answers, the index is still trusted. | Each SDK's test of `sdk/transfer-vectors.json` |
| If a restore lost a sale and kept its refund, a repeat of that refund got `no_such_sale`. | If the ledger lacks the sale, the key's own payment answers. Only a key that can have none is refused. | `a_refund_stays_paid_if_only_its_sale_is_lost` |

Two rules for refunds had lost their tests when they moved from Python into the index: the wait after a restore, and the refusal after a cover. Both now have one there.

## What held

We used scripts of our own, which we did not keep.

- **Five runs amid faults,** on three nodes, with SQLite twice and PostgreSQL three times. The last was after the fixes. Seven callers in Python, Go and TypeScript made about 1,000 transfers, refunds and payouts in each, by 3,000 to 4,600 calls, with odd keys and some with other terms. `Index.refund` raced them.
  Signers stalled for up to 25 s. Callers, nodes and two processes of the index were killed and paused. The database was put back from a backup, and then lost or joined by a second index. Two runs also lost all witnesses for over two minutes.
  By the feed, no key paid twice, each confirmed call paid once, no refused terms were paid, and no sale was over-refunded. Every owner could then pay its whole balance.
- **A payout to 100,000 payees,** whose caller was killed after 17,000, was finished by all three SDKs at once. Each got the same 100 IDs, and the sum was exact.
- **An index that deabbc1e had stored** in SQLite counted that release's refund, before and after `upgrade`.
- **Three wallets, `Index.refund` and `Transfers.refund`** refunded one sale at once, while a wallet and 20 transfers spent the same coins. Each of three rounds refunded 90 of 100, in parts of 30.
- **Python, Go and TypeScript signed none of** these bodies: another payee, stolen change, a payment passed off as a merge, no key, another reference, a wrong count, a cut body.

We tried no wrong clock, and no restore under load.

## Seen, and left

- A new index can log `may lack transfers that expire at 0` before its first read. It goes on at once.
