# A UTF-16 patch replaced unpaired surrogates

**Found by** a model tester of reverts, documents and purges.

**Symptom.** The patch got 200, and U+FFFD was stored.

**Cause.** The same as [for imports](utf16-surrogates.md): patches share `DecodeText`.

**Fix.** That fix covers patches too. The case was still marked as failing, and no Go test sent such a patch.

**Cost.** None.

**Tests.** `TestPatchRefusesUnpairedSurrogate`, `cases/imports/utf16_patch_replaces_unpaired_surrogates.py`.
