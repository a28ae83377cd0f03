# `archive_unusable` stayed raised after the archive was back

- **Outcome:** Fixed.
- **Test:** `the_alarm_for_a_payment_that_is_not_sealed_yet_ends_when_the_store_is_back`, which fails without the fix.
- **Cost:** None.

## How it showed

In the independent checker's schedules `old-only-store`, `old-store-replaced` and `old-marks-lost-in-one`, a node went on saying that no sealed file covered a payment, although the stores were back and that payment had not expired.
The alarm also makes `status --restartable` refuse. No client got a wrong answer.

## The cause

A replica that is behind does not know a new payment, so a read-back looks for it among the sealed files. That fails while the store is unmounted, which rightly raises the alarm.
The node repeats a failed read to learn when the fault is over. It repeated this one as if the ID were below the horizon, and so took "not sealed yet" for a fault until the payment was sealed, which can take an hour.

## The fix

A failed read now records its kind, and is repeated as that kind.
