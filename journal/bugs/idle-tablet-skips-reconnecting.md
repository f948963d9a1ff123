# An idle tablet skipped `reconnecting`

**Found by** a model tester. A tablet that was cut off 32 s after its last ping reported `offline` within 1 s.

**Cause.** The 30 s counted from the last received byte, and an idle connection is silent for longer than that.

**Fix.** The status of a disconnected peer has `disconnect_time`, from which `DeriveHealth` counts. That function takes only a `Status`, so the field is public.

**Not changed.** The fleet view counts from `last_contact`, as its conditions are documented: "silent for 30 s". It can therefore list an idle tablet as `offline` while the tablet reports `reconnecting`.

**Cost.** One more field in the status. After a connection has timed out, `offline` starts 30 s after the timeout.

**Tests.** `TestReconnectingLasts30SecondsFromDisconnect`, and the case `idle_tablet_skips_reconnecting`.
