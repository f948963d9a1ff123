# The replay of staged writes overwrote later ones

**Found by** a model tester of the clients.

**Symptom.** After `export --staged` and `import`, an order had a lost tablet's old value, and another was deleted. The dispatcher's later writes were not even conflicts.

**Cause.** The import gave each line a new version that superseded all live ones.

**Fix.** A staged line has the versions that its write superseded. The import refuses it if the key has a later version, or an unseen patch as its winner, and keeps any other unseen version as a conflict. A patched key whose versions the write had seen needs no `--overwrite` any more.

**Other places.** Omitting such lines from the export was rejected, since `drop-staged` then removes the only copy, and a write can follow the export. Of two staged writes of one key that are concurrent, the later supersedes the other, which stays in the history. A file of an earlier release has no such field, and overwrites as before.

**Cost.** The field `staged_supersedes`. A repeated key of such a file takes a commit of its own. A version that only the lost block superseded returns as a conflict.

**Tests.** `TestReplayOfStagedWritesHidesNoOtherWrite`, `cases/imports/staged_replay_overwrites_later_write.py`.
