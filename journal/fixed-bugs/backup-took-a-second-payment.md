# A backup took a second payment of an invoice

Subject: SDKs and the wallet

- **Found by:** its developers (models), who only documented it. An independent tester of a shop's tools (a model) then showed it.
- **Outcome:** Fixed.
- **Test:** `a_backup_that_cannot_search_takes_no_invoice`. `no_backup_takes_an_invoice_again` took its first invoice with a token that lacks `feed`, and now uses one that has it.
- **Cost:** `receive --invoice` needs the `feed` scope, and a search that reaches the present.

## How it showed

With a default token, or 150,000 payments to read, a restored backup took an invoice that had been taken.

## The cause

`receive` searched for a tenth of its deadline, and took an unfinished search to mean that there was no receipt.

## The fix

It searches for the whole deadline, keeps its progress, and says "not known" unless it reaches the present.
