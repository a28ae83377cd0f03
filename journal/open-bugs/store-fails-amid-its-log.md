# A removed webhook can return if a store fails in the middle of its log

- **Found by:** the developer (a model) of [a fix for slow stores](../fixed-bugs/slow-store-was-read-in-part.md), by reading.
- **Outcome:** Not reached.
- **Test:** [Its script](../../tests/open-bugs/store-fails-amid-its-log.py), which is expected to fail.
- **Still open:** A removed webhook is listed and served again if the index's database is lost, one store has lost the log, and the other fails after it has given a page. That lasts until the store gives the rest.

**Cause.** `read_to_end` in `crates/tools/index/src/webhooks/log.rs` gives the database each page as it comes. If the next read reaches only the emptied store, that store's end counts as the log's end.

**A possible fix, not tried.** Keep in the cursor that a store had more, and send nothing until some store has given as much. Stores have no names in a cursor, and their positions differ, so the index cannot tell today whether the other store makes up for the one that failed.
