# A shop that knew nothing of assets took 40 points for an order of 40

Subject: The index and webhooks

- **Found by:** an independent tester of assets, freezes and tokens (a model).
- **Outcome:** Fixed.
- **Test:** `no_asset_counts_as_another`, `a_coin_of_another_asset_is_shown_by_its_id_only_to_a_caller_that_knows_of_assets`, and a test of the new field in the Rust and Python SDKs.
- **Cost:** A receiver of 1.2.0 that takes other assets must be upgraded before the index. A client of 1.2.0 gets an error when it looks up such a coin by its ID alone. Each delivery is serialised twice, which we have not timed.

## How it showed

A shop ran the Python SDK and the receiver of the guide of 1.1.0. A customer paid an order of 40 with 40 of a cheap registered asset, and the shop delivered. That SDK's `Client.coin` also gave such a coin as one of 40.

## The cause

We had relied on the new type `asset.received` to stop old receivers. But the payment was still in `data.payment`, which that SDK reads whatever the type is. A look-up by ID likewise only added a field, and a reader ignores fields that it does not know.

## The fix

Another asset never stands where an old reader looks for the founding one. A webhook has it in `data.asset_payment`, and keeps its `webhook-id`. A look-up by ID alone, over HTTP or gRPC, is refused unless the caller says `any_asset`.

Only Python and Rust read deliveries, and only Python and the console ask a node by ID alone. The other routes of the index name their asset, and an old decoder refuses a whole payment of another asset.

## What lost

A flag on each webhook would leave every stored webhook without its other assets until its owner set it again. The payments in between would never be sent, and the owner could not act before the operator. With a new field, every event still comes, and a receiver that reads both fields can be put in place first.
