# A wallet asks the index, and never reads the feed

Subject: SDKs and the wallet

- **Decision:** A wallet learns its coins, and what its copies have done, from its own key's payments in the index. The [anchors](once-in-the-wallet.md) stay.
- **Status:** It stands.
- **Key figure:** On a ledger of 70,000 payments, a wallet's first request made the nodes read 22 MB. It now makes them read nothing.
- **What lost:** Asking the index only by reference, a search that begins at the key's birth, and a reservation. We built none of them.

## The problem

A node filters the feed after it has read it, so each wallet cost as much as the whole ledger. A reviewer (a model) showed that at a `feed_rate` of 1 MiB none of eight wallets paid within its deadline, and that forty put the follower 44 s behind.

## In detail

- The wallet reads `payments?with_spent=true&wait_for=now` from where it last stopped. The index gives one order and one moment, so the wallet no longer waits for shards or keeps a cursor. It reads all its own payments again after a restore, after a payment of its own has expired, and if its coins do not add up to the index's balance. Our first version went by the epoch alone, which a start from a backup does not raise.
- It keeps the unspent coins with their timestamps, the head, and the IDs of its own payments by reference. An entry does not say how much each payee got, and understates a payment that also spent an invoice key's coin. So before a decision the wallet reads a copy's payment back from the ledger.
- The head is the key's first coin. The payment that spends it passes the role to its first output to the key, or else to the oldest coin. That replaces the ranks. A head stays the head until it is spent, which is all that the proof needs.
- An index that began from an export still gives the balance. It serves the rest only for a folder that has already read past the export, or a key that was made over an hour after it and then had no coin.
- A rejected input makes the wallet check all its coins at once. It used to drop one coin a round, with no deadline.

## A new key

A new key has no head until the index has shown one, so it pays no request before that. We first let the folder that made the key take its first mint for the head, if it had no index. [That could pay a request twice.](../fixed-bugs/first-mint-without-the-index.md)

## What lost

- **Asking only by reference.** It needs no reading of the history. But the head needs that anyway, and a wallet that does not know its copies' references cannot pay a request while any shard is down.
- **The oldest coin as the head.** A wallet with one coin could then pay only one request in an outage, since a coin that it has not heard of may be older than its change.
- **A search from the key's birth.** A key that is a day old would still cost a day of the ledger.
- **A reservation for a new key's head.** It expires within the hour, and the disagreement does not.

## What it costs

`receive` and `refund` need an index, and one that has reached the present. A folder's first command reads all its key's payments, 1,000 a request.
