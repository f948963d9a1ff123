# An etcd dump without values was imported as empty values

**Found by** a model tester of the CLI, as a lead. A unit test confirmed it.

**Symptom.** The output of `etcdctl get --keys-only` set each of its keys to the empty value.

**Cause.** etcd omits `value` both for an empty value and with `--keys-only`, and the converter assumed the former.

**Fix.** The converter sends nothing until a record has a `value`, and fails if none has one.

**Cost.** Up to 64 MiB of lines in memory. A dump whose values are all empty needs `"value": ""` in its first record. A keys-only page in a file that also has values is not detected.

**Tests.** `TestEtcdDumpWithoutValuesIsRefused`.
