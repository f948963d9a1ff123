# A tablet behind a proxy never connected over a round trip of 11 s

**Found by** a model tester of the fix for [silent sockets](silent-and-stalled-sockets.md), which had caused it.

**Symptom.** The relay closed every tunnel before its ClientHello.

**Cause.** A `CONNECT` proxy connects before it answers its client, so its socket is silent for one round trip. The relay allowed 10 s.

**Fix.** A listener remembers the hosts whose sockets have timed out. For an hour their sockets get the timeout of a slow link, unless over 512 sockets are unauthenticated.

**Rejected.** Sending the ClientHello behind the `CONNECT` request: some proxies discard those bytes, and it helps neither released tablets nor `Options.Dial`.
Allowing 160 s to every silent socket would undo the earlier fix.

**Cost.** Such a tablet loses one attempt. A silent client that comes back keeps its socket for 160 s, as it could already by sending a ClientHello; the relay cannot tell it from a proxy.

**Tests.** `TestRetryMayDelayItsFirstMessage`, `cases/connections/proxy_with_long_queue_never_connects.py`.
