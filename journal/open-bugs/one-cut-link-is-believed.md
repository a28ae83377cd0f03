# A leader takes one cut link for the whole truth

- **Outcome:** Not tried yet.
- **Test:** `test_one_cut_link_is_believed` in `scenes/`, which is expected to fail.
- **Still open:** A leader that is cut from one witness misses its restart, so a zone's loss then stops its shards. If the directory's leader is cut from one node, the replicas of that node's dead partner are not rebuilt.

An independent tester of the core (a model) cut one link each time. Only a shard's leader renews its roster, from its own contacts, and only the directory's leader judges who is up. Neither asks those that have the link.
