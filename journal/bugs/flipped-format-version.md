# A flipped bit in the last two bytes of FORMAT prevented every start

**Found by.** A model tester of the storage fixes, who read the code. A test confirmed it.

**Symptom.** The start failed with "upgrade dagkv".

**Cause.** Any text that starts with `dagkv store` and a number counted as a valid format, also with a damaged newline, and `3` is one bit from `7`.

**Fix.** Only an exact text of a known format, or a number above 3 other than 7, is undamaged.

**Cost.** No release may use format 7.

**Test.** `TestFlippedBitInTheFormatFileDoesNotPreventAStart`, which flips every bit.
