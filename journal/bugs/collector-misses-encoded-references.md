# The collector missed references that were not plain JSON strings

**Found by** model testers of datasets and of the developers' reports.

**Symptom.** Every relay removed the content of an attachment whose only reference was in a document's conflict, or in a document that was put as UTF-16. A new relay did not fetch it, and a forwarder omitted it.

**Cause.** `FindReferences` searched the stored bytes for ASCII text up to the next quote. A patch stores a losing member as quoted JSON, so the text ended in a backslash. UTF-16 and `\u` escapes did not match at all.

**Fix.** A reference ends after the digits of its size. The search is repeated without the zero bytes of UTF-16, and after decoding the escapes of ASCII characters at any depth of quoting.
Parsing the value as a document was rejected: it fails for invalid JSON, and a false match only keeps a file.

**Other places.** The collector, the relays' refill and the forwarder all call this function. Compressed, encrypted or Base64 values still hide a reference, which the docs now say.

**Cost.** Two more substring searches per value, and a copy of a value that is UTF-16 or has such an escape. No format changes.

**Tests.** `TestReferencesAreFoundInEachEncoding`, `document_conflict_loses_attachment`, `collection_removes_attachment_of_utf16_document`.
