# A client could make a torn write pass the log's checksum, and every node then panicked at every start

Subject: Disks and memory

- **Outcome:** Fixed.
- **Test:** In `tollgate-storage`, `no_entry_can_be_made_so_that_a_torn_write_of_it_passes_for_whole`, `no_checkpoint_can_be_made_so_that_a_block_of_zeros_in_it_goes_unnoticed`,
  `an_entry_that_has_changed_in_any_way_is_refused` and `a_directory_of_the_previous_format_is_refused_and_left_unchanged`. In `tollgate-ledger`, `an_entry_that_is_cut_short_is_stopped`
  and `a_leader_proposes_no_entry_that_its_followers_could_not_decode`.
- **Cost:** Storage format 13. Each entry is eight bytes longer, and is hashed and masked once on its way to the disk and once on its way back. Other files use SipHash in place of CRC-32.
  A leader decodes each of its entries once, as its followers do. The effect on throughput was not measured.

## How it showed

An independent reviewer chose a payment's outputs so that whole blocks of it had the same CRC as zeros, and cut the power during its write. The node took the torn
entry for whole, and replicated it. Once it was committed, all three nodes panicked at every start with "only amounts are packed as amounts".

## The cause

A CRC is linear, and the client chose the bytes that it covered. Nothing between the disk and the followers looked at an entry.

## The fix

The log stores each entry XORed with a ChaCha stream, under a secret that is drawn for each log, so a client knows none of the bytes on the disk. The entry
also carries a keyed hash, which every read checks, so an entry that has changed is neither applied nor sent. Checkpoints, pages and history hold clients' bytes too, and
now have checksums with a random key for each file. Last, a shard's leader decodes each new entry before it appends it, so a fault in the encoder would stop that leader and not the shard.

## Review

An independent reviewer read the code. The log's secret and the files' keys are random, and no reply or message carries them. Each is under a checksum itself, so damage to one is reported. They found no bytes of a client's that are left under a plain CRC.
`an_entry_that_is_cut_short_is_stopped` tests the check alone, so no test failed if the leader stopped calling it. `a_leader_proposes_no_entry_that_its_followers_could_not_decode` now does.
