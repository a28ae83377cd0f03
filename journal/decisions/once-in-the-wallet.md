# Copies of a wallet do a thing once, by spending one coin

Subject: SDKs and the wallet

- **Decision:** A refund, a request's payment and an invoice's receipt each spend an *anchor*, a coin that all copies choose alike.
- **Status:** The anchors stand. [The index has replaced the feed, the trail and the ranks,](wallet-asks-the-index.md) and [now counts refunds too](transfers-in-the-clients.md). Python no longer uses anchors.
- **Key figure:** Two tills took one coin twice for 10 of 40 invoices before, and for none of 40 after.
- **What lost:** A lock by `Reserve`, and letting the earlier of two receipts win. We built neither.

## The problem

Each of these commands read the past and then paid, from coins of its own choice. Two copies could both read "not yet" and both pay. Independent testers (models) showed that with no fault.

## The rule

1. Read the key's feed, to the present if possible. That gives the key's state at one moment, the *trail*. Add this folder's own later payments.
2. If those show the thing done, refuse. If the search did not end, say "not known", unless an earlier one ended in this epoch and the anchor is known and unspent. Only a request has that exception, since [another program's refund](../fixed-bugs/receive-missed-a-refund.md) need not spend an anchor.
3. Otherwise pay, with the anchor among the inputs. If a rival has spent an input, go back to 1.

A refund's anchor is its payment's first coin while that is unspent, and otherwise the main key's oldest coin, by timestamp and then by ID. Python can find that from the index.

The anchor of requests and receipts is the *head*, the coin of the lowest rank. A coin's rank is its timestamp and ID, but a payment's first output to the key inherits the lowest rank of the key's inputs. A receipt also spends the anchor of its payment's refunds.

## Why it is safe

Every coin beyond a trail is younger than those in it, or inherits its rank from one of them. So an anchor stays the anchor until it is spent, and every coin that ranks below it was spent by a payment that the copy knows.
Suppose that A and B are both accepted, and neither's copy knew of the other. Each spent its anchor, so neither anchor ranks below the other. Of two coins with one rank, the later descends from the payment that spent the earlier, which its copy would have known. So they are one coin, which A and B cannot both spend.

A restore makes spent coins unspent, so the argument [does not reach across one](../fixed-bugs/restore-forgets-a-receipt.md). Requests and refunds therefore wait until every lost payment has expired, and `receive` says that it cannot know.

We checked the rule on real processes, and not in a model: `copies_of_a_wallet_agree_with_the_feed_through_kills_backups_and_a_restore` runs random commands from five copies. `copies_do_nothing_twice_while_the_feed_comes_and_goes` does so against a ledger in memory, mostly without the feed.

## What lost

- **`Reserve`.** A copy that is killed would hold its lock until its payment expired, five minutes later. A token has only 1,024 keys in a shard, a restore forgets them all, and Python's client has no such call. The search would still be needed, since locks expire.
- **A search to the present before every command.** We built that first, and [any outage stopped it](../fixed-bugs/wallet-stopped-by-an-outage.md).
- **The earlier receipt wins.** That needs no anchor, but a second search before every success, during which a kill leaves the invoice in doubt. It cannot work for refunds, whose losers would have paid.

## What it costs

- A request needs [one complete search](../open-bugs/wallet-needs-the-index.md), and the feed again whenever another copy has spent the anchor. `receive` and `refund` always need one. `refund` used to ask the index, and the other two needed no search.
- If the key has just paid or been paid, they wait up to about a second for idle shards to log their time. In five sales in a row against `tollgate up`, on a very busy machine, `pay` took 196 to 585 ms where it had taken 95 to 306, and `receive` 445 to 686 ms where it had taken 170 to 346.
- A payment may have one more input. Copies that pay requests or take invoices at once take turns.
- A wallet of an earlier release reads the feed from the beginning, once. Its file now also keeps each of the key's payments that has a reference.
- Python's `refund` lists all the owner's coins, and once the payment's own coin is spent, reads the history back to the oldest.
