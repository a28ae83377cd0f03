# A forked Python child hung for good

Subject: SDKs and the wallet

- **Found by:** an independent tester (a model).
- **Outcome:** Fixed.
- **Test:** `test_a_child_can_build_a_payment_though_a_thread_was_building_one_at_the_fork`.
- **Cost:** Threads that first ask for `client.ledger` at once may each fetch it, as they already do on Python 3.12.

## How it showed

Of 100 children that were forked while a thread built large payments, 19 hung.

## The cause

Python 3.11's `cached_property` holds one lock for all instances, and the child inherited it held.

## The fix

All the package's cached properties use a subclass that takes no lock.
