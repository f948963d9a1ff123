# The status page says what is not so

**Found by** a model tester who compared the page with the CLI.

| Symptom | Cause | Fix |
|---|---|---|
| "Conflicts none", and no record, while another dataset had them | The card and the lookup concern one dataset. | Both name it, and another that has conflicts or the key. |
| "and 1 more" for two versions | The count was that of conflicting members. | It counts versions. |
| The wrong author of the value shown | A merged document has no single author. | The list says "merged by field", and names all devices. |
| An offline tablet was 0 behind | Of equal conditions, the earliest contact chose the dataset. | The greatest backlog does, in the CLI too. |
| A moved tablet looked unchanged, and "Has left" found none | Each device has one row for all datasets. | The row lists its datasets, and that filter selects from the rows of each dataset. |
| Members without an author | Only the first 20 edits were searched, and only for the exact text. | The search continues, and a counter has the author of its last addition. |
| One of two concurrent photos | Only winners were listed. | Each live version is, with its author. |
| No hint of a space around a key, or of over 20 matches; a blank for an object | | The page says so, and shows the object's members. |
| A failed lookup stayed on the page | It was not repeated. | It is, every 2 s, after a 404, a 503 or no answer. |

**Still open.** A reference inside a document has no link, since the HTTP API serves content only by its key.

**Cost.** A page whose dataset has no conflict scans the others once, until it finds one. A lookup reads up to 2,000 versions for its authors, as it did for conflicts.

**Tests.** `internal/httpapi/statusviews_test.go`, `TestOfflineDeviceHasTheRowOfItsGreatestLag`.
