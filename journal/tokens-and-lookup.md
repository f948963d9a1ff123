# API tokens, and the lookup of a record

## The problem

A trial as a new user showed that Prometheus and every dispatcher needed the token that can delete all keys. The status page listed 50 conflicting keys and no value, so a dispatcher could not see what had happened to an order.

## Tokens

| Question | Choice | Rejected |
|---|---|---|
| Where they live | A control file of the node, with digests only. It is overwritten in place, so a revocation needs no free space. | Keys of the dataset: each tablet could write them, and they would not work while a node is joining. Signed tokens without state: they cannot be revoked. |
| When the file is read | At the first request that needs it. An embedded node never creates it, and a read error cannot prevent a start. | At the start |
| The level of a route | Each method names one in the table of routes. The zero level admits no token, and a test fails for it. | A level from the method: `POST /v1/changes` is a read, and `GET /v1/backup` is not. |
| A revocation whose save fails | The token is refused at once, and stays in the list until a repeated call has saved that. | Keeping it valid, or dropping it from the list, after which the operator could not repeat the call. |

The first design ended a revoked token's requests by canceling their contexts. That callback is asynchronous, so a watch could still send a value that was written after the revocation had returned.
Each write of a stream and each commit now checks the token itself, and the callback only wakes what is blocked.

A token in a URL reaches proxy logs. So the page asks for the token, and a URL carries only the derived view token, which each token now has.

## The lookup

The page could have called the four existing endpoints. It does not, for three reasons that were found by reasoning: `JSON.parse` rounds integers above 2^53 and reorders numeric member names, a browser normalizes the keys `.` and `..` in a path, and only Go has the merge of documents.

The obvious way to say what an edit changed is to compare it with the next older version. That is wrong for exactly the records that a dispatcher looks up: the next older version is concurrent, and the author seems to have undone its edits.
History therefore names the superseded versions, and an edit is compared with their merge. A conflict has no author in its stamps, only a random writer. It gets the author of the version whose last edit has the conflict's time and shows its value, or none.
