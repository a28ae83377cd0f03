# An invoice is a reference

Subject: SDKs and the wallet

- **Decision:** A shop has one key. An invoice is a reference in a payment to it, and the shop hands out a payment request that names the ledger, address, amount and reference.
- **Status:** Stands. It replaces the key for each invoice of [Being paid safely](being-paid.md).
- **Key figure:** With only its key, the old guide's shop recovered 0 of 599,500. Now it recovers everything.
- **What lost:** Keys from random names; keys from a counter; sweeping each receipt at once; a request in bech32m.

## The problem

The guide told a shop to derive a key from each order's name, and to choose names at random. That made the table of orders part of the secret, though the guide said that there were
"no more secrets to keep". No node could tell that those keys belonged together either, so [a shop's token saw none of its payments](../fixed-bugs/shop-feed.md).

We had chosen keys because the API could not then return a payment's reference. Once it could, nobody looked at the choice again.

## Options

Only the first and the last were built.

| option | the key alone recovers | one token sees all | what it costs |
| --- | --- | --- | --- |
| A key from each random name | no | no | a signature for each receipt that is spent |
| A key from a counter, searched up to a gap | yes, unless many invoices in a row go unpaid | up to 1,024 | an old backup hands out a key twice |
| A key from a name, swept on receipt | all but those not yet swept | no | a second payment for each sale, and the secret on the web server |
| A reference to one key | yes | yes | the payer must set the reference, and a reader of the whole feed can add up a shop's takings |

`for_invoice` stays for those who need that privacy, with its warning. `wallet receive --invoice` takes a coin of such a key too, since invoices that were open at an upgrade must stay payable.
`wallet address --invoice` prints a request in place of a derived address. `wallet pay` and `feed --owner` take one, so the old guide's commands run unchanged, and are now safe.

## The request

It is a URI, so that people can read the amount and every language has a parser. One bech32m string would have put a checksum on everything, but a request has up to 120 bytes, and the address libraries stop at 90 characters.
The likeliest damage is a lost end, as when a shell sees `&`. With the amount last, `250` could become `25`. So the ledger comes last: it is required and has a fixed length, and a test cuts a request at every position.

A payment settles a request only if the payee owns none of its inputs. Otherwise a refund that quotes the order's reference would settle the order with the shop's own change.

## Backups

`receive` at first went by the wallet's folder alone, so an old backup took an invoice again. A backup from just before `receive` is the very folder that rightly succeeded, so `receive` must write to the ledger.
It now spends the coin in a *receipt* to the wallet's own key, and the ledger lets a coin be spent once. That costs a second payment for each sale. It also moves coins of `for_invoice` keys to where the key alone finds them.
The test is `no_backup_takes_an_invoice_again`.

The ledger accepts two payments with one reference, and has no index of references. So a backup knows a second payment for one invoice only from the receipt in the feed. Waiting for a complete search would stop
`receive` on a large ledger, and for tokens without the `feed` scope. So at first it did not wait, and a backup that could not search delivered again. [It now waits](once-in-the-wallet.md).
