# Faults outside the fault model

- [A cluster that is falsely stated to be destroyed serves beside its successor](a-false-last-resort.md)
- [A payment that all its holders have lost cannot be brought back](all-holders-lose-an-entry.md)
- [A wallet's backup pays a request again whose payment an earlier release has covered](backup-and-an-old-cover.md)
- [Clones of every store pass for the archive, if the witnesses use them too](clones-of-every-store.md)
- [A file that every store damages or loses between two reads is lost](damage-between-reads.md)
- [Nothing notices if the archive goes back in time together with the disks](everything-goes-back.md)
- [A voter that forgets is not noticed if the only witness in reach with the mark is reverted too](mark-in-one-store.md)
- [Without the archive, a process can be misled about a removal by all whom it asks](removal-known-to-nobody-in-reach.md)
