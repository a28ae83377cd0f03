# Bugs that the fault tests found

## Storage: a purge and a replaced entry stopped the node

- **What.** `raft-engine` panicked when a write replaced entries of a group whose old entries a purge was
  copying. The node stopped; the tests saw no data lost.
- **How found.** The storage test that kills a writing process, about once in a thousand rounds. At first it
  only showed in the output, because the test did not mind a child that had died by itself; now it does.
- **Fix.** Our first guess, that only appends below a log's first entry did it, was wrong: the same test failed
  again. Now any write that replaces entries waits for the purge (b2cd956). 6,000 rounds then passed.

## Storage: damage reported as a failing disk

- **What.** The flag that marks a write of the log as compressed lies outside its checksums. Flipped, it gave
  an error that we took for I/O, so no marker was left and the node would have restarted on the same data.
- **How found.** The test that damages stored files, run for longer.
- **Fix.** That error counts as damage (b2cd956). The same test showed that fjall could lose all history
  silently: see `history-store.md`.
