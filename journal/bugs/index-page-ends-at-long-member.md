# An index page that ended at a long member could not be continued

**Found by** a model tester of the clients, from reading.

**Symptom.** `start_after` repeats the members of the last document. With a string of over about 16 KiB, the next request got 431, also from `client` and the CLI.

**Cause.** The order of a long string depends on a digest of all of it, and the parameter had to be in the URL.

**Fix.** `POST /v1/indexes/{name}` takes `start_after` as its body, as `POST /v1/changes` takes a long cursor. The client uses it above 4 KiB. The parser keeps at most ten elements, so a long array takes no more memory than its text.

**Other places.** `from` and `to` have at most 256 bytes, and the `start_after` of a scan is a key. An `equal` value of over 16 KiB still gets 431.

**Cost.** Such a query counts four times its body against the memory of change cursors. An earlier node refuses the `POST`, where it took a `start_after` of 4 to 16 KiB in the URL.

**Tests.** `TestIndexPageContinuesAfterALongMember`.
