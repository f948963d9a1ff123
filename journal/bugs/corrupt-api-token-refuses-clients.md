# A damaged `api-token` locked out every client

**Found by** a model tester of the [fix for an unreadable token](unreadable-api-token-prevents-start.md).

**Symptom.** After one flipped bit, the node ran and `dagkv put --data` got 401 (`corrupt_api_token_refuses_clients`).

**Cause.** Any bytes counted as a token. Invalid UTF-8 does not survive `api.json`, and no HTTP header can carry a control character.

**Fix.** Such a file is treated like an unreadable one: it is renamed, and the logged error names the cause.

**Test.** `TestUnusableTokenIsReplaced`.

**Cost.** An operator's own token in another encoding, such as Latin-1, is replaced too.
