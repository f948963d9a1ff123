# One flipped bit in a large value stalled the reads of intact keys

**Found by** a model tester of disk faults. With one flipped bit in a 1 MiB value in the index and four readers of it, a read of a small intact key took 18 s.

**Cause.** After a checksum mismatch Pebble searches for the flipped bit, with up to 327,680 checksums of the whole block. The search cannot be cancelled, and the reader
keeps whatever it holds. The index remembered a damaged block only after the first search had ended.

**Fix.** The file through which Pebble reads a table checks each block's checksum itself, and returns a corruption error in place of the bytes. The search never starts.
Pebble reads a local table only by whole blocks and by its footer; a version that reads otherwise would fail the tests of the index.

**Cost.** A second CRC-32C of each block that is read from a table file. It was not measured.

**Tests.** `TestDamagedLargeBlockFailsBeforePebbleChecksIt`, and the tester's case `damaged_large_value_hangs_reads`.
