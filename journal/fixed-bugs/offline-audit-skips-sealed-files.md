# `audit --offline` passed with every sealed file zeroed

Subject: Restores and audits

- **Outcome:** Fixed.
- **Test:** `an_offline_audit_finds_a_sealed_file_that_is_damaged_or_absent_in_one_store`
- **Cost:** With two stores it reads each segment three times, and not once.

## How it showed

An independent tester of the operator's tools (a model) zeroed them in both stores. The audit passed, and old statuses were `archive_unavailable`.

## The cause

It read only what the books need: one copy of each segment.

## The fix

It reads every permanent file in every store. A restore still reads only the sealed files that it copies. Reading all would make its time grow with the age of the ledger, and refusing would bring none back.
