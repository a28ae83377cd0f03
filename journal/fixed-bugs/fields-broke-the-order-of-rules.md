# Over HTTP, `fields` checked amounts before earlier rules

Subject: Claims and rivals

- **Found by:** an independent tester of payments (a model).
- **Outcome:** Fixed.
- **Test:** `fields_are_checked_in_the_order_of_the_rules`.
- **Cost:** None.

## How it showed

One payment got `zero_amount` as `fields`, and `repeated_input` as `encoded`.

## The cause

A draft cannot hold an amount of zero, so that was refused while the draft was built.

## The fix

A bad amount is noted, and reported only if rules 4 to 8 hold.
