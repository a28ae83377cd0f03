# Being paid safely

Subject: SDKs and the wallet

- **Decision:** A payee gives each invoice a key of its own, derived from the wallet's. Addresses are bech32m. The ledger itself refuses
  an output that anybody could spend. A client says "accepted" only for a node's answer that names the payment.
- **Status:** [An invoice is now a reference](invoices.md), since losing the invoices' names lost their keys. The rest stands.
- **Key figure:** Comparing an owner with the seven weak encodings takes 12 ns. Doing the curve arithmetic takes 4,900 ns.
- **What lost:** Remembering which coin IDs were credited; proof by the payment's reference; a check on the curve; leaving weak keys to the clients.

## The problem

The ledger gave no wrong answer, and its users could still lose money. A reviewer who used it as a shop would do found these faults, and we
reproduced each on e2d949f.

- A shop refunded a customer 1 out of 1,000. The customer then named the shop's own change as his payment, and `wallet receive`
  printed "received 999". It did so again for the same coin.
- `wallet pay` saved its success and then printed the payee's coin. With its output on a full disk, the coin's ID was gone, and
  `resume` said that no payment was in doubt, which invites a second payment.
- `wallet pay` took any 64 hexadecimal digits. It paid the all-zero key, for which anybody can sign under ZIP-215.
- The Python client took a gateway's `202 {"message": "queued"}` for acceptance. `submit_all` raised `Rejected` when building
  the 551st payment failed, though 500 were accepted. `sweep` blamed the receipts for a spent head. A payment whose parent
  never came was in doubt because "the read operation timed out".

## What proves a payment

| option | own change | one coin twice | another customer's coin |
| --- | --- | --- | --- |
| Check owner and amount, and remember credited IDs (the old guide) | fooled | safe | fooled, by whoever names it first |
| Also remember every coin that the shop made itself | safe, until a backup is restored | safe | fooled |
| The payer puts the order in the reference, and hands over the payment's bytes | safe | safe | safe |
| A key for each invoice | safe | safe | safe |

The last two are both sound. The reference needs every payer to send whole payments to the shop, since the API did not then give
references back. A key for each invoice asks nothing of the payer, and can be checked with one look-up. Its cost is a signature
for each receipt when they are gathered.

The key is an HMAC of the invoice's name. Random keys would be lost with any backup older than the invoice. A counter would
hand out old keys again after a restore. A name that the shop already has needs no state, but must never be used twice.

`receive` without an invoice remains, for friends and for recovering coins. It now follows the second row.

## Weak keys: should the ledger refuse them?

Yes. Clients in other languages will forget, and a zeroed buffer is the likeliest wrong key of all. The rule could not be added once
a ledger holds such coins and promises that resubmissions are accepted, so the time is now.

| check of each output | time for a key | also catches |
| --- | --- | --- |
| Compare with a list | 12 ns | nothing |
| Decompress, and multiply by the cofactor | 4,900 ns | 50% of 10,000 keys with one wrong digit |

(The best of 30 passes over 1,000 keys, on a machine that was busy with other work.) A whole payment costs 65 to 95 µs, so the
arithmetic would add a tenth or more for two outputs, and would still let half of all typing mistakes through. The checksum catches
those. A test compares the list with the arithmetic, and another shows that both our verifiers accept forgeries for all 14 encodings.

The rule is checked where a payment is signed or a submission is decoded, and not by `Draft::seal`. Below the signatures an
owner is just 32 bytes. The simulator relies on that: one in 256 of its outputs has the all-zero owner, and changing them
would have changed the run of every seed that we keep. `init --issuer` and `import` refuse weak keys too.

Addresses use the layout of BIP 350, with a version, because that is the one that the libraries of both languages offer.

## Not losing the outcome

The wallet now saves an accepted payment as finished only after its coins have been printed. Until then it is in doubt on disk, so
`pay` refuses and `resume` prints it. Output can also be lost after a successful write, so the wallet keeps a history as well.
The history is in the one file that each payment rewrites, which suits a wallet and would not suit a bank.

Python's `submit_all` takes all its payments before it sends any, and returns an outcome for each, `Denied` included. `sweep`
finishes the links before one that cannot be built, and raises `BadHead`, which is no `Rejected`, for its head. `InDoubt` keeps
the last reason that a node gave, since the deadline usually cuts the last try short.

The Rust client did not share the first three faults: gRPC answers are typed and tagged, and its sweep already drained its window
and named the input at fault. It did forget a node's reason once a later try had met silence, and now keeps it.

## Why our own tests missed these

- The wallet's test received a coin twice and asserted that both calls *succeeded*, with the balance right. We had tested the wallet as
  a store of coins. Nobody had read its exit status as a shop would, as "deliver the goods".
- The guide's examples ran, but only with an honest customer.
- We knew of weak keys. A test proved that their forgeries verify, and the protocol warned of them. We took a warning for a remedy.
- Every Python test talked straight to a real node, whose replies are always well formed, and the test of `InDoubt` checked only its type.
