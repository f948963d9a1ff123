# The export of a damaged node omitted intact values

**Found by** a model reviewer of [that export](damaged-node-gives-no-data.md).

**Symptom.** With two damaged values among 300 work orders, `FILE.incomplete` had 223 of the orders, and its message named only the two keys.

**Cause.** The server buffers the lines of a scan, and dropped that buffer at an error. A client that continued after `damaged_key` skipped those lines. The first test had only values of 100 kB, which are sent at once.

**Fix.** The server sends its buffer before an error that names a key.

**Other places.** Scans of documents use the same function. After any other error a client continues from the last line that it has received.

**Cost.** A scan whose damaged key follows a few intact ones now starts with 200, and ends with the error line.

**Tests.** `incomplete_export_omits_intact_values`.
