# A bad sector in `api-token` prevented every start

**Found by** a model tester of the operator's tools.

**Symptom.** `dagkv serve` exited at each start, so an unattended tablet never uploaded its offline write (`unreadable_api_token_prevents_start`).

**Cause.** Any read error of that file ended the command. Every other case sets `DAGKV_TOKEN`, and so never read it.

**Fix.** After an I/O error, the start renames the file to `api-token.unreadable`, draws a new token and logs an error. The store has opened by then, so the disk does not fail every read.
Other errors, such as `EMFILE`, still end the command. A token for one run only was the alternative; it would have left the API without a readable token at every start.

**Test.** `TestUnreadableTokenIsReplacedAndKept`.

**Cost.** Clients that hold a copy of the old token get 401, also after an I/O error that passes. Renaming the file back and restarting restores it.
