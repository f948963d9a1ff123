# The directory lock ended when an app read its own files

A model tester let an embedding app copy its data directory. A second process then opened the directory, and 50 of 100 acknowledged writes were lost.

**Cause.** A POSIX lock ends when its process closes any descriptor of the file.

**Fix.** Linux and Android use an open file description lock, which also conflicts with the lock of earlier releases. Other Unix systems, and Linux before 3.15, use `flock`; no test runs that path. Windows is unchanged.

**Cost.** On Linux before 3.15, the lock does not exclude a process of an earlier release.

**Tests.** `TestLockSurvivesAReadOfItsFile` and the case `directory_lock_lost_after_copy`.
