# A reader never left a dataset whose relays had collected one of its cached attachments

**Found by** a model reviewer of the check before a wipe.

**Symptom.** A reader was offline while a photo in its cache was deleted and collected, and its grant ended. It then stayed `leaving` for good, kept the dataset, and never passed `--until-current`.

**Cause.** A leaving reader had just begun to ask about its cache. A relay told only a writer that it does not need a file, so the reader judged that by its own state. It downloads nothing while it leaves, so the deletion never reached it.

**Fix.** A relay gives a reader the same answer as a writer. It still takes no file from it, and a referenced file that it lacks still keeps the reader from leaving.

**Other places.** A reader that stays had the same stall in `--until-current` if the key was deleted during the wait. The reader's own scan remains for relays of the fourth release.

**Cost.** A reader's query for a file that no connected relay has waits for one pass of the relay over its new values.

**Tests.** `collected_attachment_blocks_leaving_reader`, and `TestLeavingReaderKeepsAnAttachmentThatTheRelayHasLost` for the opposite.
