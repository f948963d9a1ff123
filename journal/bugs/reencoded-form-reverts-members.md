# A form that a JSON library has encoded again reverts other people's edits

**Found by** a model tester of the clients.

**Symptom.** A form in which only the status was changed also wrote back the old address and price, since `ü` had become `\u00fc` and `10.50` had become `10.5`.

**Cause.** A patch with `previous` compared leaves by their text.

**Fix.** It compares strings without their escapes, numbers by their exact decimal values, and arrays by their elements. The stored text stays as it is.

**Other places.** The test whether somebody else has changed the leaf is fixed too. Two concurrent edits that differ only in notation are still listed as a conflict, so that all releases list the same ones.

**Cost.** A patch with `previous` cannot change only the notation of a value.

**Tests.** `cases/documents/reencoded_form_reverts_unedited_members.py`, `TestEquivalenceIgnoresOnlyTheNotation`.
