# A wiped relay took back only 4,096 attachments

**Found by** a model tester of datasets.

**Symptom.** The only relay was wiped, and fetched 4,096 of the 6,000 files in a connected tablet's cache.

**Cause.** The query to a tablet was cut to 4,096 files, and the whole range was then recorded as asked.

**Fix.** The position advances only to the last file of the query, and the next query follows once its downloads have ended. It is remembered across connections only if none has failed.

**Other places.** A tablet that stayed connected was asked once per daily scan, so references that arrived later waited a day. With a `--retention-age` under 24 s the scans were so frequent that it was never asked,
and steady traffic between relays had the same effect. Tablets are now asked about new entries once a minute, and about damage after 3 s.

**Cost.** About 40 bytes per missing file and tablet, once a day. That includes the files that are in flight at the minute's query.

**Tests.** `wiped_relay_omits_cached_attachments`.
