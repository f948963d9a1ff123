# The disk forecast ignored attachments and other datasets

**Found by** a model tester of the operator's tools.

**Symptom.** 200 MiB of photos on a disk of 1 GiB gave no warning, while the same bytes as values did.

**Cause.** The forecast measured one dataset's log and index.

**Fix.** The attachment service counts the bytes that it adds and removes, without listing its directories. A new relay's refill does not count, as a snapshot does not.

**Other places.** Each dataset divided all free space by its own growth. They now add their rates in one `DiskGrowth`.
The report also suspected that `--retention-age` counts the log as growth. It does not, since that option sets a byte budget too.

**Cost.** One more `stat` per unpinned or removed file.

**Tests.** `disk_forecast_ignores_attachments`, `TestDiskForecastAddsTheGrowthOfAllDatasets`.
