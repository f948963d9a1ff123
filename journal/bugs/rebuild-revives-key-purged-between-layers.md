# A rebuild revived a key that a purge had emptied between two layers

**Found by** a model tester of [the record of purged keys](rebuild-takes-layer-values-for-purged.md), which caused it.

**Symptom.** A tablet joined by two layers, collected the second file, and lost the entries of its index. Its rebuild brought 100 of 100 purged keys back from the first file.

**Cause.** The second layer had those keys without a version, and the installation recorded only versions of the last layer. The rebuild took a missing record for proof that a key is live.

**Fix.** An installation also records each version of an earlier layer that is older than a purge, and that the last layer neither has nor leaves a name for.

**Other places.** A file that an earlier build had adopted has no record at all. The table of files now has a flag for it, and without that flag a rebuild omits every version that is older than a purge, as it did before.

**Cost.** 16 bytes for each such version. The build before this one cannot read the flag.

**Tests.** `rebuild_revives_key_that_a_later_layer_purged`, `TestFileOfAnEarlierBuildMayHaveAnyPurgedKey`. The first attempts at the case passed, since the second file was still adopted and hid the first.
