# A patch stores a document that no node can read

**Found by** a model tester of the limits.

**Symptom.** After 135,000 nested members had lost to a concurrent removal, a patch returned 200, and every later read and patch of the document failed.

**Cause.** The parser limits the nested members that only the stamps have to 131,072. The encoder checked only the bytes.

**Fix.** The encoder counts them too, so the patch fails with `ErrTooLarge` and the document stays readable. A revert uses the same encoder.

**Cost.** One pass over the expanded members of each patched document. Such a document takes a patch again after a put, or a conditional patch of the hiding member.
A value that 2bb644c has already stored in that form still needs a put.

**Tests.** `cases/documents/patch_stores_unreadable_stamps.py`.
