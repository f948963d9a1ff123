# A damaged newline dropped a revocation

**Found by** a model tester, as a gap in [the repair of one character](tablet-forgets-damaged-revocation.md).

**Symptom.** One bit flipped in the same newline of both copies. The tablet started without that revocation, for three of the entry's four newlines.

**Cause.** The repair split the file at newlines. A damaged one joined text to a boundary line, or inserted a character.
Likewise, a character that became a newline, or `=` at the end of a line, was deleted, and a damaged second `=` added two bytes where the repair removed one.

**Fix.** The repair finds boundary lines with up to one wrong character, and restores the newlines between them at their fixed offsets. It removes padding only at the end of an entry, and also tries two bytes less.

**Cost.** One pass over a damaged file, and one more signature check for each repair.

**Tests.** `TestSplitDamagedRevocationsKeepsEveryEntryWithOneWrongCharacter` tries five replacements at every offset. `cases/credentials/damaged_newline_drops_revocation.py`.
