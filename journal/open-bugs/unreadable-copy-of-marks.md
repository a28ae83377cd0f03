# A witness never replaces a copy of its marks that a store cannot read

- **Outcome:** Not fixed, and no fix was tried.
- **Test:** `a_copy_that_cannot_be_read_is_written_again`, which is expected to fail.
- **Still open:** If a store fails every read of one `.marks` file, that witness treats the store as down, and never writes the file again. `status` has no alarm for it. After a power cut, payments can then wait until the file is deleted or the store is given up.

An independent tester of the operator's tools (a model) had one store answer 503 for that file, which is how a store with checksums shows rot. After a power cut no payment was accepted, until `give-up-store`.

## The cause

A witness reads its copy before it replaces it, so that an old disk or a twin does not lower it. A copy that fails our checksum is known to be worthless, and is replaced. One that the store fails to read may be sound, and the store only overloaded.

Other files are taken for rotten if two reads fail while a listing works. An overloaded store can fool that test, which is harmless where another store has the same file. But this copy may be the only one with the highest marks, and a witness that went on without it could let a coin be spent twice.

A running witness that has read every copy since its start might safely write over it. That changes a rule of safety, so it needs the model first, and it would not help if the file rots while the witness is down.

## What an operator can do

The alert `TollgateWitnessCopyBehind` fires after a minute, and the witness's log names the store. Delete the file there while the witness runs, and it is written anew. The test ends with that step.
