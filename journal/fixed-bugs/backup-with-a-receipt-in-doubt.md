# A backup with a receipt in doubt took its invoice again

Subject: SDKs and the wallet

- **Found by:** an independent tester of the SDKs (a model).
- **Outcome:** Fixed.
- **Test:** `a_backup_that_has_a_receipt_in_doubt_does_not_take_its_invoice_again`.
- **Cost:** A repeat makes a second receipt. If `receive` is killed after its receipt was sent and accepted, the repeat does not succeed. It says that the invoice is paid, and to look in the shop's own records.

## How it showed

`receive` lost its answer, the folder was backed up, and the repeat succeeded. So did a repeat in the restored backup.

## The cause

A receipt in doubt counted as an interrupted call, which any repeat could finish with no new write to the ledger.

## The fix

A call succeeds only by a receipt that it has itself signed, and only if every earlier receipt is known to be of a call that failed. A call writes that down when it fails.

A killed call cannot. Its folder is byte for byte a backup that was made during a call which then succeeded, so no rule can let one succeed and not the other.
