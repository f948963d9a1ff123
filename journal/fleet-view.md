# The fleet view

## Problem

The status page listed one relay's connections. It said "Fleet 10 of 10 connected" in a fleet of 15, and stayed green with 19 of 20 devices down,
since its only verdict was the relay's own health. It also marked every disconnected peer red, so a drop of a second, or a move to another relay, looked like a loss.

## One assessment, on the relay

`httpapi/fleetview` turns the device table into a condition per device and a verdict. The page, the CLI and the metrics all use it.
The alternative was for the page to poll `/v1/fleet` and classify in JavaScript. That needs the rules twice, and sends the whole table at each poll.

`go test ./internal/httpapi -run - -bench Fleet -cpu 2`, with 4,060 devices, one run on a shared machine. It excludes `Node.Fleet`.

| Request | Time | Response |
|---|---|---|
| `/v1/fleet` | 9.9 ms | 824 kB |
| `/v1/status/fleet`: the 100 most urgent devices, which the page polls every 2 s | 2.0 ms | 27 kB, plus up to 300 chart samples |
| The same with `limit=0`, after "Show all" | 12.8 ms | 1,064 kB |

In Chromium, 100 rows caused no frame over 50 ms. Showing all 4,060 took 1.1 s once, and 1.4 s at a phone's width. Later polls update the cells in place, and
took at most 140 ms with figures that hardly changed. Virtual scrolling was not built: the devices that matter are first, and the browser's search works on a full table.

## Thresholds

These are judgements, and have not been tried with depot staff.

- **A drop.** Under 30 s of silence, a device is "reconnecting". It does not count as up to date, so the headline is true at once, but it never raises the verdict above blue.
- **Offline is routine.** A tablet needs attention only after a day, or if it holds the only copy of a write. A large share of offline devices still colours the verdict.
  So a fleet that is switched off at night is red at night. The outage alert instead compares with the last 15 minutes, and ignores a gradual decline.
- **Lag counts only while connected.** At 250 writes/s every offline device is "far behind" after a minute, which would say nothing.
- **An unknown health code is a fault**, so that a newer device's problem is not shown as green.
- **Rows are ordered by values that stay constant**, such as the time of the last contact. Ordering by lag would move them at every poll.
- **Alerts take the median over the relays.** The maximum would fire for the view of one relay that is cut off, and the minimum would be silenced by it.

## The chart

A relay samples the counts every 5 s and keeps a day in memory, so the chart is full when the page opens. It is not saved; Prometheus is for longer records.
Thinning keeps the worst sample of each interval, since an average would hide a short outage.

## Devices that an upgrade locks out

After the relays were upgraded, the verdict was "All 2 devices are up to date" while every tablet was refused. A protocol mismatch ends the TLS handshake before the client shows its certificate.

| Option | Verdict |
|---|---|
| Mark the records that an earlier release saved | It also lists the old tablets that are switched off. Alone it failed: the first release saves a peer's name up to 5 s late, and knows nothing of a spare tablet. Kept. |
| Complete every handshake with an old client | The client then sees a closed connection, and no longer tells its user to upgrade. Go's TLS cannot send that alert later. Rejected. |
| Complete one per address and minute | A carrier's NAT puts hundreds of tablets behind one address. Rejected. |
| Complete every eighth | No state per client and no timer. Chosen, beside the first. |

## The time left of a catch-up

The page divided the lag by its decrease over the last 10 s. It said "about 1 s left" with 37 s and 2,000 unsent writes to go, since it ignored the upload, and it had no figure for a snapshot.
Its bar also started at the share of all history that was merged, which is 99% for any returning tablet.

The node now keeps the estimate, so that the page, the CLI and an app agree. It measures the net decrease of the download, the upload and a snapshot since each was greatest, and reports the slowest.
The size of a snapshot is not known in advance, so its sender reports which part of its index precedes the next chunk.

Real processes behind a proxy of 400 kB/s, one run each, sampled every 4 s:

| Catch-up | Real seconds left | Estimates |
|---|---|---|
| 35,000 blocks | 18, 14, 10, 6, 2 | 18.6, 14.7, 9.7, 6.0, 1.6 |
| A snapshot of 8.7 MB | 19, 15, 11, 7, 3 | 14.2, 10.3, 8.4, 4.4, 1.3 |

A snapshot's estimate is early, probably by the data in flight, which the sender's report overtakes.
