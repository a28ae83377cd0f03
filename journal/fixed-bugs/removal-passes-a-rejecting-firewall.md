# Behind a firewall that rejects, `node remove` succeeded while a node still trusted the removed certificate

Subject: Tokens and security

- **Found by:** an independent tester (a model), who cut one node off with resets. Ten seconds after the command had succeeded, that node welcomed the removed certificate.
- **Outcome:** Fixed. A removed machine still keeps its credentials for the archive, which only the operator can change.
- **Test:** `a_process_that_missed_the_removal_or_lost_its_disk_refuses_from_its_start`, and the other callers of `remove_despite`.
- **Cost:** `node remove` and `witness remove` fail while any other process is stopped, as they did while its machine was off. The removal takes effect all the same. Of several dead machines, only the last one's removal succeeds at the first try.

## The cause

`unaware` in `crates/server/node/src/removals.rs` took a refused connection for a stopped process, which would read the archive at its next start.

## The fix

Only a process's own word counts. Having running nodes read the archive's list would not do, since the firewall may hide the archive too.

Five tests expected success while a process was killed, which the asking node cannot tell from this fault. They now expect the command to name that process, and check the rest as before.
The tests of two lost witnesses and of two dead nodes repeat the removal until both have left.
