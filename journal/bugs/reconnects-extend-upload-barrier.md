# Each reconnect added later writes to an awaited upload

**Found by.** A model tester of the upload barrier.

**Symptom.** A wiped tablet stayed `joining` for as long as another tablet kept a backlog and reconnected every 5 s.

**Cause.** Only the start time of an upload survived a reconnect, and the new connection's first announcement took that time with all of its heads.

**Fix.** Each unmerged announcement survives with its own heads and time.

**Cost.** A node keeps up to 16 announcements of 4 heads for each interrupted upload, instead of one.

**Tests.** `TestReconnectsAddNoLaterWritesToAnAwaitedUpload`, `cases/readiness/reconnects_extend_upload_barrier.py`.
