# A restore took two servers' buckets of one name for one store

Subject: Restores and audits

- **Outcome:** Fixed.
- **Test:** `a_restore_into_another_servers_buckets_of_the_same_names_bars_a_second_one`.
- **Cost:** None.

An independent tester of the operator's tools (a model) found it by reading, and wrote a script for it. `restore found` told stores apart by their URLs, without their endpoints.
So a restore to a second site with the same names left no claim in the old stores. The same plan could then found a second cluster there, and a coin could be spent in both. If the archive's two stores shared a name, only one got the new epoch.

A store's name there now includes its options. `give-up-store` had the same mistake, and now asks for that longer name if two stores share a URL. `move-archive` already compared the options.
