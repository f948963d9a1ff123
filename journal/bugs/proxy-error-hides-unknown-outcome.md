# After a proxy's 502, the command line did not say that the write may have been saved

**Found by** a model tester of the command line, from the code.

**Symptom.** A write, import or revocation that got a proxy's 502 or 504 was reported as a plain failure, although the node may have executed it.

**Cause.** The commands take a `*url.Error` for an unknown outcome, and the client returned one only if no response came.

**Fix.** The client also returns one for a status of 500 or more without a dagkv error in its body. The first fix missed a gateway whose JSON error has the same members, and the second one such an error with the status 500, so the code must be one of dagkv's too.

**Cost.** None.

**Test.** `TestWriteBehindAFailingProxyMayHaveBeenSaved`, with a mock proxy.
