# `archive_unusable` stayed raised after the archive was back

Subject: The archive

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

## Review

An independent reviewer read the change and its test, and ran nothing. It alters no answer: each caller gets what it got before, and only the record of a failure differs.
A status query below the horizon is still repeated strictly, so a sealed file that is missing keeps the alarm raised. The test shows both that the alarm stays while the store is away and that it ends afterwards.

A node keeps only its last failed read. So if a read-back fails during an unmount, it displaces an earlier complaint that no sealed file covers some ID, and the alarm then ends with the unmount although that file is still missing.
The next query about such an ID raises it again, and the walk through the sealed files raises `archive_damaged`. A failed fetch of a payment has always displaced it in the same way, so we left that.
