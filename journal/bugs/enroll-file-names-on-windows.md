# `enroll --out-dir` chose file names that Windows refuses

**Found by** a model, by reading. The name `00:1b:44` gave `00:1b:44.pem`, and `aux` gave `aux.pem`. That Windows refuses the first and takes the second for a device was not tested on Windows.

**Cause.** `url.PathEscape` keeps `:`, and knows no device names.

**Fix.** `:` is encoded, and so is the first letter of a device name. That applies on every system, since the files are copied to others.

**Rejected.** `url.QueryEscape` would also rename the files of names with a space, `@` or `+`, which were valid.

**Cost.** A script that derives such a file name itself must follow. `--json` prints each path.

**Test.** `TestEnrollWritesFileNamesThatWindowsAccepts`.
