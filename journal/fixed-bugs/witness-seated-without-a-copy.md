# A witness that was seated during an outage of the archive blocked the next full start

Subject: Witnesses

- **Outcome:** Fixed.
- **Test:** `a_witness_that_was_seated_during_an_outage_writes_its_first_copy_after_a_restart`.
- **Cost:** A backup of a witness from before its first copy is believed if every store has since lost that copy.

## How it showed

Two independent testers, of storage and of the operator's tools (both models), replaced a witness while the new one reached no store. They stopped everything, put the stores right and started again. No shard ever had a leader.

## The cause

A witness does not write a missing copy if a roster names an earlier start of its disk, since that disk may be an old one. It could not tell a copy that was lost from one that it had never written.

## The fix

A disk that no roster has used gets an empty file, `uncopied`, which is deleted once any store has a copy. While it is there, the witness may write its first copy. Earlier builds ignore the file, and a disk without it behaves as before.

The file may be stale, on an old disk or after an earlier build has run. The witness still reads every store before it counts, and takes the marks of any copy that it finds. So a stale file matters only if no store has a copy.
A wrong answer then also takes old disks on two witnesses and every holder, and streams that lack the payment, which is the last row of [the fault model](../../docs/guarantees.md#the-fault-model).

## What lost

- **Seat only a witness that has a copy.** A dead witness could then not be replaced during an outage.
- **Believe the disk if other witnesses have copies.** After the loss of the whole folder, a spare would write its copy and so excuse all the others.

## A flaw in the first fix

The witness still had to write that first copy before it counted, so full stores blocked the start, as an independent tester of the fixes (a model) showed. Reading every store is now enough: `a_witness_that_never_had_a_copy_is_checked_without_writing_one`.
