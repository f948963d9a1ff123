# Two clones can draw the same writer of a document

**Found by** a model's review of the design, from reading. It was not reproduced.

**Cause.** After a clock jump, each process ends its writers so that clones get different ones. It drew the new ones from `math/rand/v2`, whose state is cloned with the memory.

**Fix.** They come from `crypto/rand`, as the writers of blocks do.

**Cost.** One call of `getrandom` for each new writer.

**Tests.** None: a test would have to clone a running process with its memory.
