# A node called a repaired segment damaged, if it had read the old file's index

Subject: The archive

- **Outcome:** Fixed.
- **Test:** `a_segment_that_is_restored_in_another_encoding_is_read_again`.
- **Cost:** A look-up that meets true damage reads the index and the rows once more.

An independent tester of the operator's tools (a model) found it by reading. Builds encode one segment differently, so after an upgrade the two stores may hold different bytes for the same payments. A repair copies one store's file to the other.

A node that had the lost file's index in its cache went on using it for the new file. That gave no wrong answer, since the index has a checksum of each row group, and the rows failed it. But the sound file counted as damaged for as long as the index stayed in the cache. The other store answered instead, unless it was down.

A look-up whose rows fail with a cached index now reads the index again, and believes only the second failure. Sealed files are read by the same code.

A call of the feed also keeps one index, for the segment that it is reading, and may use it in either store. By our reading, the same checksums make that call fail, and the next one reads the index anew.
