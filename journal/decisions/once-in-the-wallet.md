# Copies of a wallet do a thing once, by spending one coin

- **Decision:** A refund, a request's payment and an invoice's receipt each spend an *anchor*, a coin that all copies choose alike after a complete search.
- **Status:** It stands.
- **Key figure:** Two tills took one coin twice for 10 of 40 invoices before, and for none of 40 after.
- **What lost:** A lock by `Reserve`, and letting the earlier of two receipts win. We built neither.

## The problem

Each of these commands read the past and then paid, from coins of its own choice. Two copies could both read "not yet" and both pay. Independent testers (models) showed that with no fault.

## The rule

1. Read the key's feed until every shard has passed the present, and all the key's payments that were read. That gives the key's state at one moment of the call.
2. If that state shows the thing done, refuse. If the search did not end, say "not known".
3. Otherwise pay, with the anchor among the inputs. If a rival has spent an input, go back to 1.

The anchor is a preferred coin while that is unspent, and otherwise the main key's oldest coin, by timestamp and then by ID. A refund prefers its payment's first coin. A receipt prefers the first coin that was paid for its invoice, and also spends the anchor of its payment's refunds. A request has no preferred coin.

## Why it is safe

Every new coin is younger than those of a finished search, so a coin stays the anchor until it is spent.
Suppose that A and B are both accepted, A first, and that B's search did not show A. Just before A was accepted, both anchors were unspent, so each was still the anchor. They were thus one coin, which A and B cannot both spend.

A sale's coin is usually unspent when it is received. Its receipt then spends only that coin, so tills do not hold each other up.

An invoice that is paid only at [its own key](invoices.md) has no preferred coin, and may get one at any moment. Its receipt counts only if a second search shows that it still has none. Otherwise the call makes another receipt.

A restore makes spent coins unspent, so the argument [does not reach across one](../open-bugs/restore-forgets-a-receipt.md).

We checked the rule on real processes, and not in a model: `copies_of_a_wallet_agree_with_the_feed_through_kills_backups_and_a_restore` runs random commands from five copies.

## What lost

- **`Reserve`.** A copy that is killed would hold its lock until its payment expired, five minutes later. A token has only 1,024 keys in a shard, a restore forgets them all, and Python's client has no such call. The search would still be needed, since locks expire.
- **The earlier receipt wins.** That needs no anchor, but a second search before every success, during which a kill leaves the invoice in doubt. It cannot work for refunds, whose losers would have paid.

## What it costs

- These three commands need the `feed` scope and a search that reaches the present. On a ledger that is busier than `feed_rate` allows, they say "not known". `refund` used to ask the index, and the other two needed no search.
- They need every shard, and the archive too unless the wallet has read all that is archived. An independent tester (a model) showed both, and that a default token no longer does. If the key has just paid or been paid, they wait up to about a second for idle shards to log their time. In five sales in a row against `tollgate up`, on a very busy machine, `pay` took 196 to 585 ms where it had taken 95 to 306, and `receive` 445 to 686 ms where it had taken 170 to 346.
- A payment may have one more input. Copies that need the oldest coin at once take turns.
- A wallet of an earlier release reads the feed from the beginning, once. Its file now also keeps each of the key's payments that has a reference.
- Python's `refund` lists all the owner's coins, and once the payment's own coin is spent, reads the history back to the oldest.
