# `payees_paid` did not say who was paid

Subject: The index and webhooks

- **Found by:** a reviewer (a model) by reading, and shown by an independent tester (a model).
- **Outcome:** Fixed.
- **Test:** `a_cheap_part_is_not_paid_past_a_dear_one` and `a_payout_with_a_gap_is_not_refused_and_names_its_paid_payees`. With 1.2.0's program, both get a refusal that counts 2,000 payees, who are not the first 2,000.
- **Cost:** A payout that runs short now stops at once, where it paid whichever parts it could afford.

## How it showed

With no fault, another transfer took most of the money after the first of three parts. The dear second part was refused, the cheap third was paid, and `payees_paid` was 2,000.
A caller who paid "the last 1,000" in another way paid them twice. The guide even said that a refused call has paid nothing.

## The cause

Sixteen parts were judged at once, each against the balance alone.

## The fix

[A payout is judged as a whole,](../decisions/payouts-as-a-whole.md) and is refused only when its paid parts are the first ones and it has no live body. The wire and the SDKs are unchanged.
