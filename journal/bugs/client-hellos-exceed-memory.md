# A client without credentials got a tablet killed through the peer port

**Found by** a model tester of credentials and access control.

**Symptom.** About 400 ClientHellos of 64 kB exceeded 256 MiB. 500 unfinished headers on the WebSocket port took a relay to 670 MiB.

**Cause.** Sockets were limited, but not bytes, and the parsed forms are ten times larger than the input.

**Fix.** Each of a client's two TLS flights may have 4 KiB, so 1,024 sockets hold at most 8 MiB of input. The WebSocket port keeps only the header fields that the upgrade needs.

**Rejected attempts and limits.** A shared byte budget was rejected, since stalled clients could use it up and keep rightful ones waiting.

**Cost.** A future certificate or key exchange must fit in 4 KiB.

**Tests.** `TestLargeClientHelloIsRefused`, `TestUnfinishedUpgradeRequestHoldsLittleMemory`, `cases/credentials/client_hellos_exceed_memory.py`.
