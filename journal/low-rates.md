# What a write costs at a depot's rate

## The problem

The README said 43 B per write, which was payload at 250 writes/s. `bench live` counts IP packets in both directions at 4.17 writes/s, and found 367 B for a tablet that only reads, and 304 kB/s of disk writes.
The targets were 180 B without delaying a write, 90 B in a new mode `metered`, and 50 kB/s.

A packet costs 74 B of IP, TCP and TLS, and its acknowledgement 52 B. With a push at most every 300 ms there are 0.66 pushes per write. So their packets cost 83 B per write, and their pack headers 21 B, before any edit.

## Bytes

Each row is one run, in which the reader's bytes per write include all earlier rows. The runs have 250 to 370 writes at random times, so they differ by about 10 B by chance.

| Change | `full` | `metered` |
|---|---|---|
| Before, with the first version of `metered` | 367 | 75 |
| Sparse writes are announced every 10 s or 32 blocks, and a pause needs 1.5 s to cause pings | 224 | 89 |
| The announcement shares a push's packet, the round trip is sampled every 2 minutes, and a metered tablet computes no state digest between two batches | 212 | 64 |
| A dictionary that was trained on an import is replaced | 174 | 54 |

The second row also let a metered tablet announce each batch within a second, for its mark. That exposed a scan of the whole state after each batch, whose digest was announced too.
I first blamed the size of the pushes on a missing dictionary, and added a phase of training to the benchmark. It gained nothing: the relay had trained on the import of the initial keys, and kept that model for a million blocks.
A push then had 155 B for 1.6 writes. With a model of live packs it has 99 B.

Then both builds ran at once, on three new seeds, for 2 minutes each. Every record of 16 nodes was as expected, and the reader showed a write after 0.19 s at the median and 0.4 s at p99 in both.

| Tablet | Bytes per write: before | After | Disk writes in kB/s: before | After |
|---|---|---|---|---|
| `full`, reader | 340, 364, 382 | 176, 187, 188 | 493, 377, 418 | 53, 44, 46 |
| `full`, one of 12 writers | 395, 430, 458 | 240, 258, 267 | 645, 771, 539 | 59, 51, 52 |
| `metered`, reader | 75, 78, 82 | 55, 58, 60 | 77, 66, 50 | 22, 20, 19 |
| `metered`, one of 12 writers | 139, 138, 155 | 130, 129, 141 | 336, 267, 312 | 29, 29, 26 |

Those runs had 4.4, 4.1 and 3.9 writes/s. So a reader misses 180 B by about 4%, and a writer misses both targets: each of its own writes costs about 600 B of upload, as a whole value, and two confirmations.
Until the relay has a model of live packs, which takes about half an hour at this rate, a reader pays 207 B.

| Option | Why not |
|---|---|
| No standby in `full` | It costs about 10 B per write now, and makes the failover a second instead of a dial. |
| A keepalive from the tablet every 10 s instead of its count every 2 s | It would save about 10 B. But the count is the mark that detects a restored disk image, so that window would grow. It has grown from 1 s to 2 s, which is the watermark's. |
| A pack digest of 8 B | It would save 5 B. A writer that chose two bases could then find a collision. |
| Edits in uploads | [Built later](live-path.md#edits-in-uploads). A relay needs the tablet's decoder, with its requests for missing bases. |

A tablet leaves a silent relay after 4.0 s with and without the rare announcements, and one with a stalled disk after 6.5 s instead of 6.25 s, in a scripted test.
A relay sends its dictionary only on a connection that has carried as many bytes, so a tablet that reconnects every few minutes may never get it.

## The mode `metered`

Batches are 4 s apart, so that a write arrives within 5 s. They end at 400 blocks, or the tablet would report itself as behind at the peak rate.
Without a standby a tablet cannot see that its relay is late. So the relay says so, if it has lacked an announced block for 10 s or has lost all other relays, and the tablet then keeps a standby until that ends.

## Disk writes

`strace` showed one fsync and two small writes per push, a watermark every 2 s, and a control file every 5 s. Yet the kernel counted 113 kB per push.
On a file system of its own, the device received 51 kB/s while the process was charged 283 kB/s. The log preallocates 256 KiB of zeros in one write, Linux caches those in large folios, and it charges a whole folio for each change.
ext4 writes only the changed blocks, so **most of that figure was never flash wear**.

The log, the journal and the control files now preallocate page by page. With the first two, the process was charged 55 kB/s, and the device received 68 kB/s at 13% more pushes; one preallocation in the 41 s would explain the rest.
So this corrects the count, and I measured no saving on the device. The gain of the control files was below the noise.
What remains is two pages per push for the record and its copy, 22 kB/s, the zeros, and the file system's journal for each watermark. Fewer fsyncs would show a block before it is durable, or delay it, which is what `metered` does.

## The packets of a writer

A trace of the messages over 75 s showed what a writer still paid for. Each packet and its acknowledgement cost 126 B, which is 0.4 B per write of the fleet.

| Cause | Packets | Change |
|---|---|---|
| The standby confirmed each write too | 19, for 25 writes | Its count travels with its next announcement, unless the tablet announces unreplicated writes. |
| A metered tablet announced each of its writes | 47 announcements, against a reader's 19 | It waits for the next batch. Its mark travels with the upload, in 4 B. |

The first row concerns only `full`, and the second only `metered`. On three seeds a writer now pays 197, 203 and 211 B in `full`, and 83, 89 and 92 B in `metered`.
The traced run, on another seed, had 212 and 115 B, and earlier ones 205 to 220 and 97 to 107. A reader pays 177 to 186 B, as before.

So `full` still misses 180 B. A reader's 0.85 packets per write in each direction alone take about 107 B, and fewer would delay writes.
A writer's disk writes, 54 to 63 kB/s, miss 50 kB/s. A reader's are 45 to 48, and each own write adds the pages of the log and of the journal.

| Option | Why not |
|---|---|
| A metered tablet's confirmation waits for the next batch | It would save about 12 B. But `?wait=relay` would take up to 4 s, and a failover would repeat more writes. |
| The tablet's count shares the acknowledgement of a push | It would save at most 5 B, and Linux acknowledges at once after a pause. Not built. |
