# An import skipped a row that differed only in patched cells, and had an equal CRC-32

**Found by** a model reviewer of [the first fix](import-trusts-checksum-of-origin.md).

**Symptom.** The row was counted as unchanged, instead of being refused.

**Cause.** The CRC-32 of the origin was the only trace of the replaced leaves.

**Fix.** The first patch also stores 53 bits of the object's xxHash, in the stamp `object`. It is no part of the origin, so versions of 2bb644c merge as before.

**Other places.** A document that 2bb644c has patched last has only the CRC-32.

**Cost.** Up to 30 B in each patched document that was put, and one more hash when a plain object is parsed. Like the CRC-32, the digest can confirm a guess of an erased member.

**Tests.** `import_skips_patched_cell_with_equal_crc`, `TestRowWithTheChecksumOfAPatchedOriginIsRefused`.
