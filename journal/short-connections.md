# Work that short connections repeat

## The problem

The simulator fails a link on which four connections of 50 kB in a row leave no durable progress. Four of about 30,000 seeds did, each for its own reason.

| Repeated work | Measured | Change |
|---|---|---|
| A tablet with 1,166 heads finished its discovery, found nothing to send, and started again on the next connection. The relay's discovery was dropped when a snapshot ended its fetch. | About half of each connection went to the direction that had finished. | A discovery is kept until its plan is done and the opposite catch-up has ended too. |
| Two equal relays sent each other a legacy horizon of 753 heads. | The two requests nearly filled the connection. | With equal heads, the digest replaces a horizon of more than 64 heads. |
| A fork in the receiver's hole made each fetch carry the same duplicates, ahead of the snapshot that would end the fork. | 579 duplicates and no chunk per connection | A pack of only duplicates from the snapshot's sender delays the fetch on the next connection, as unplaced blocks already did. |
| Three devices waited for an absent relay, and each asked for it through all others every 8 s. | 530 B/s on an otherwise idle link, against a limit of 500 | The interval doubles up to 15 s. |

## Options that were rejected

The sender first alternated the packs of a catch-up with the chunks of a snapshot. That changed nothing: the request for a chunk arrives one round trip after the fetch, when the packs already fill the send window.

Keeping every finished discovery would hide a block that the peer has lost after a failed fsync. It is therefore kept only while the opposite direction needs the connection.

## Retries that ignored the connection

| Result, each in 1 of the later seeds | Cause | Change |
|---|---|---|
| A relay was still recovering after 60 s. | Its request for a distant relay crossed links that lasted 3 s, and was repeated only every 15 s. | A new connection restarts the backoff. A break far from the origin still costs up to 15 s for each lost request. |
| An idle link carried 3,076 B/s. | An inexact tablet could not adopt a relay's lineage. Each attempt filled a connection of 50 kB, whose end also ended the backoff. | That backoff outlasts the connection, until a state is merged. |
| An idle link carried 637 B/s. | A node asked its peer every 10 s about a thousand format 1 orphans that neither could place. | A ready node asks again when its blocks or connections change, and otherwise every 10 minutes. |

## Limits

The progress of a discovery is in memory, so several thousand concurrent heads still take several connections before the first block.
Two nodes with different heads still send their whole legacy horizons if their witnesses are as long. Near 1,000 heads each, that fills a connection of 50 kB.
The requests for an absent relay grow with the number of waiting devices.

## Two senders that alternate

In seed 162843 of bd4bc11 an inexact tablet had two peers with a better lineage, on connections of 3 s. After each cut it requested the other peer's
state, whose target differed, and repeated the questions until the next cut. Two callers waited for the previous sender, and the one for lineages
did not. `download.Client.Request` now applies that rule to every caller while the download has a target.
