# Attachments

**Problem.** A photo of 2.5 MB exceeded the value limit. Four of 500 kB, written as values, delayed the next work order by 16 s at 1 Mbit/s, and went to every tablet.

**Decisions.**

| Question | Chosen | Rejected |
|---|---|---|
| Where is a pin recorded? | The directory that the file is in. A lost rename only repeats a query. | A list of pins: its loss or rollback would let the cache evict an only copy. |
| How does a tablet learn of two copies? | The first relay pins the file too, and says when it has unpinned it. | Asking two relays: a metered tablet has one connection, and a second upload costs the bytes twice. |
| How does a relay find what it lacks? | Offers for new files, and the references in its log and state for the rest. | Comparing inventories: relays collect at different times, so each would bring back what the other has erased. |
| When is content offered? | Once a relay has confirmed the reference. | At once: a relay with a short retention could collect a file whose reference is still on the tablet. |
| The reference | A JSON string that counts anywhere in a value. | An object: a patch that adds a caption would turn it into a document, and the content would be collected 30 days later. |
| What does `--until-current` wait for? | Two relays, since a wipe follows it. | One relay, as for blocks. Blocks also reach every tablet, and content does not. |
| A forwarded key whose content has not arrived | It is deferred, and the other keys go on. | Copying only the reference loses the content with the source dataset. Waiting stops all edits for one offline tablet. |

**Measured** once each, on a busy server.

| Case | Result |
|---|---|
| Work orders behind four photos of 500 kB, at 1 Mbit/s without a delay, through a proxy with a long queue | 0.29 s at the median and 0.35 s at most, with `wait=relay`. The photos take 16.4 s and 2.02 MB. |
| A read of 100 MB at 100 Mbit/s and 100 ms; with a cut every 3 s | 8.4 s and 100.2 MB; 9.1 s and 100.4 MB. The link alone needs 8.0 s. |
| CPU time per MB on loopback: the relay that sends; the relay that receives; the tablet that fetches and serves it over HTTP | 3.2, 4.7 and 5.7 ms |
| Peak RSS with 100 MiB | 47 to 50 MiB, from 37 |

**Wrong guesses.** A relay that was still recovering called no file replicated, and never told the tablet when it was ready, so the pin stayed for five minutes.
The scan read a key's versions winner first, although the scanner needs ascending order. That failed only once the log was pruned, and then stopped every collection; it removed nothing.
