# `receive` failed, and yet took the invoice

Subject: SDKs and the wallet

- **Found by:** an independent tester (a model).
- **Outcome:** Fixed.
- **Test:** `a_receive_that_could_not_be_shown_succeeds_once_more_and_not_in_a_backup_too`.
- **Cost:** None.

## How it showed

With its output on a full disk, `receive` failed, and its repeat said "no new payment". The shop never delivered.

## The cause

It saved before it printed, and had one message for a coin that it had taken and for its own change.

## The fix

If it cannot print, it marks its receipt as that of a failed call, and [a repeat can succeed](backup-with-a-receipt-in-doubt.md). The repeat of a call that was killed says that the invoice is paid.

Printing before saving, as `pay` does, would let a crash in between report success twice.
