# Nothing notices if every store loses the last second's marks

- **Outcome:** Shown impossible.
- **Test:** `the_loss_of_the_last_write_from_every_store_is_noticed`, which is expected to fail.
- **Cost:** None.
- **Still open:** If every store loses a node's last writes, of up to a second, those marks are not reported missing. If a majority of a shard's disks also go back to before them, an acked payment can be lost unnoticed.

## Why no fix is possible

[The register](bug-restore-without-marks.md) says how far a folder had got a second ago. Stores that lose all that a node has written since some moment are, byte for byte, as a power cut at that moment would have left them.
With disks from that moment too, it is the case in which [everything goes back](bug-everything-goes-back.md).

Each round could raise the register, at the price of a second durable write for every answer. That would show the loss of the newest file alone, but not the loss of both writes. We have not tried it.
