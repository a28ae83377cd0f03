# A payer's backup paid a request again

Subject: SDKs and the wallet

- **Found by:** an independent tester of the SDKs (a model).
- **Outcome:** Fixed.
- **Test:** `no_copy_pays_a_request_again`.
- **Cost:** Paying a request for an amount needs the `feed` scope and a complete search, and may take one more input. `pay ADDRESS AMOUNT --reference` needs neither, and may pay twice.

## How it showed

A restored backup paid a request a second time, even after `balance`.

## The cause

`pay` looked only at the folder's history.

## The fix

The search keeps the key's own payments, and `pay` follows [the wallet's rule for doing a thing once](../decisions/once-in-the-wallet.md).
