# At the peak the index grows by 53 TB a day, and cannot add databases

- **Outcome:** Not reached.
- **Test:** None yet.
- **Still open:** At the peak the index grows by 53 TB a day, and cannot add databases. Webhooks are timed only at 100 a second.

A reviewer (a model) found it by reading the code and the manual.

**Cause.** It keeps every payment, and divides the owners among a fixed number of databases.

**A possible fix, not tried.** Drop old history, which the archive has.
