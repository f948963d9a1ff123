# The loss of a last format 1 write is not reported (open)

**Found by** a model tester's fuzzer of upgrades and damage.

**How it shows.** A tablet of fbfa372 writes offline and is upgraded. Every copy of its last write is then damaged, and its index is removed. It becomes `current` without the write, with `lost_blocks` 0. That breaks D6. With the index intact, the case passes.

**Cause,** from reading. The outbox names blocks by dot. All format 1 blocks share one entry of writer 0 without a block ID, which `listUnmergedEntries` and `restoreMissingEntries` skip.

**What a fix needs.** That entry must name the last unreplicated format 1 block by hash, in the outbox file too. None was attempted.

**Test.** `cases/destroyed_format_1_write_is_not_reported.py`, an expected failure.
