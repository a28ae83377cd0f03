# An owner with very large payments could not read its history

Subject: The index and webhooks

- **Found by:** an independent tester of the answers (a model).
- **Outcome:** Fixed.
- **Test:** `pages_of_large_payments_are_short_and_leave_none_out`.
- **Cost:** A page with a posting of over 1 KiB takes a second statement.

A page was bounded only by its count. An owner split 400 coins into 2,000 each, and the SDKs' page of 1,000 payments then had 800,000 coins, which no client got through.

The store now ends a page at 512 KiB of postings. An output takes 10 bytes there and at most 113 in JSON, which is the worst ratio, so a page stays under 6 MiB. The first statement gives every size but only the small postings, so the database sends little that the page leaves out.
Cutting the JSON instead would still have read up to 100 MB for each page. Every SDK already went by `next_cursor`, and not by a page's length.
