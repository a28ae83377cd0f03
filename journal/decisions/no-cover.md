# A restore makes no money

Subject: Restores and audits

- **Decision:** `restore --cover` is gone. `restore owed` lists each owner's net loss by the dropped payments, and the issuer may repay it with ordinary mints. One timestamp guards the refunds in ledgers that already have a cover.
- **Status:** In use. It replaces the cover of [the restore](restore.md).
- **Key figure:** In our own trial, a cover saved 30 of 27,771 lost acks. It also let one coin of 250 pay two people.
- **What lost:** mending the cover, a list of the unbacked coins, a list that `plan` writes, and one column for all losses.

## The problem

A cover kept the child of a lost payment, and made its input anew. The lost parent's own input was unspent again, so its owner could spend it a second time: 250 became 500, and `audit` passed. A reviewer (a model) showed that on real processes.
The ledger does not know a lost parent's inputs, so no cover can mend that.

It also made a payment that was absent and yet paid. Every client had to doubt for it, through the call `GetCover`. Four known wrong answers came from those doubts, after five earlier fixes. [Salvage](salvage.md) saved every ack in its trial.

## Who is owed what

| option | why it lost |
| --- | --- |
| List the unbacked coins. | Their owners had passed them on, and have lost nothing. The loss is at the end of the chain. |
| List the outputs of the dropped payments. | A chain counts the same money at each link, and change counts although its payer has the input again. |
| Have `plan` write the net losses. | The manual tells payers to send lost payments again. Each that does would be paid twice. So the list asks the new cluster, and waits for the expiries. |
| One column of net losses. | This was our first design. But a missing payment can lie between two dropped ones, and then both ends look owed: 500 for 250. |
| Net losses, of which only those after the last unbacked spend are in `amount`. | Chosen. Timestamps rise along a chain, so none of those coins can have led to another row. |

The price is that in a busy ledger most losses are `unsure`, and need the owner's records. Nothing in the archive says what a missing payment spent, so we found no tighter rule for a single owner.
No list can know of a payer who signs a new payment for the same debt. The manual and the command say so.

The property test in `owed.rs` draws histories, missing payments and resends, and replays the coins. The sum of `amount` never exceeds the coins that vanished. Each owner's row is its true loss, but for what the missing payments did to it.

## Covers that exist

A refund of a payment may be covered if the payment is older than that restore, or was lost in it and sent again. Either way its timestamp is within the last expiry of the restore's holes. So `GetAccess` gives that second, and the index passes it on as `covered_until_us`.
It also refuses the refunds of new sales until that second, which is up to two hours after the restore. `GetCover` spared some of those, and so missed a sale that was sent again.

A node that has yet to open the archive, or that runs deabbc1e, leaves the field out. The index then uses `lost_until_us`, which is never earlier.

Some code stays for stored covers: the export's totals, the statement's column, the import's rule that a spent coin counts as minted, and the bar on covered parents.
So does the clients' care not to take `maybe_lost` for good as the ledger's time, since a barred parent gets that answer before its expiry.
