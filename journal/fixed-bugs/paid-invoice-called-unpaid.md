# An invoice that was paid before the call was "not paid"

Subject: The index and webhooks

- **Outcome:** Fixed.
- **Test:** `an_invoice_is_paid_from_the_moment_of_its_ack`, in Rust and in Python.
- **Cost:** "Not paid" takes up to 1.5 s longer, and asks every shard. While a shard has no majority, a wait for an invoice fails as unavailable after the deadline, where it used to go on.

## How it showed

An independent tester of the SDKs (a model) found it. `wallet wait --timeout 0` said "not paid" in 12 of 12 polls just after the ack. With one shard down, `wait_for_invoice` gave `None` 18 s after it.

## The cause

The index trails the ledger by about a second, and stands still while any shard does. `wait_for_match` gave an empty list for whatever time the index had reached, and the SDKs took that for "no".

## The fix

"No" is said only of a moment after the call began. Before the index gives an empty list to `wait_for_match`, it waits as for `wait_for=now`, or answers 503.

That alone is not enough, since a payment that falls short makes the list non-empty. So once their time is up, the Rust and Python SDKs ask once more, with `wait_for=now`. Go and TypeScript never say "no".

A tester of the clients (a model) got the same answer from an index that began from an export after the payment. A request has no time, so there the SDKs fail instead of saying "no". `an_index_starts_from_an_export_and_knows_nothing_before_it` checks that.
Our first fix let Python take the order's time and search from there. A tester of the fixes (a model) showed that this hid a payment after an outage, when timestamps are behind the clock, so we removed it.
