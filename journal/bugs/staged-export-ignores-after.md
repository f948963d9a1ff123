# `dagkv export --staged` ignored `--after`

**Found by** a model that read the CLI, as a lead.

**Symptom.** With `--after` and a block that the node lacked, the command saved its file at once and exited with 0.

**Cause.** `Client.ExportStaged` took no options. Every other command with that flag passes it on.

**Fix.** It takes them, and the command passes `--after` and `--timeout`.

**Cost.** None.

**Test.** The script `staged` of `TestScripts`.
