# Pages of payments were about different moments, so following them skipped payments

Subject: The index and webhooks

- **Outcome:** Fixed.
- **Test:** `later_pages_have_the_first_ones_moment_and_an_index_that_is_behind_refuses_them`.
- **Cost:** A cursor is 75 characters longer, and a page with one makes up to two more look-ups.

## How it showed

An independent tester of the index (a model) found it. A merchant who read all pages and went on from the last `complete_until_us` missed 397 of 3,920 payments, with no fault. A tester of the SDKs (a model) found the other half: when the index came back with an old disk between two pages, `history` gave 1,500 of 21,500 payments and no error.

## The cause

A cursor had a place and an epoch, and no time. Each page reported its own snapshot's time, which could be later than the first page's, or earlier. A request also waited in one transaction and read in another, with no check between them.

## The fix

A cursor carries the first page's time, and the owner's totals at that time. A later page waits until its database has come that far, lists nothing beyond it, and reports that time. If the totals differ, the past has changed, and the answer is 409.
What a request has waited for is checked again in the snapshot that it reads.

All of this is in the index, so the four SDKs and plain HTTP have it unchanged. Repeating `wait_for=now` in each SDK would have asked every shard for each page, and would not have mended the first case.

Pages of coins only never go back. The tables have no past coins, and undoing an owner's later payments for each page would grow with the square of a long list.
