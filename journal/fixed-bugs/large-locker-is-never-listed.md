# With many webhooks, a lost database got none back

Subject: The index and webhooks

- **Found by:** an independent tester of the clients and connectors (a model).
- **Outcome:** Fixed.
- **Test:** `a_large_locker_is_listed_whole`. Webhooks now come back from [a log](../decisions/log-of-webhooks.md), with no listing.
- **Cost:** In a directory, the names of a locker's files are read once for every 1,000 of them.

With 10,000 shops, and 0.5 s for a page of S3's listing, none of 20 shops was told of a payment in three minutes. Both stores had every copy.

Only a listing names the owners of an empty database. A node listed the whole locker for each page that it gave, and the client gives up on a try after 4 s.
A page now has 1,000 keys, and a bucket is asked for just those.

The same tester found that an emptied store hid the other one, without a word in the log. It ended its listing first, and the full store was cut off a second later.
A page takes both about as long. The slower one now also gets 3 s, and the index warns and tries again if it has listed nothing while a store was missing.
