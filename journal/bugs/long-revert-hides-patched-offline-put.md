# A long revert hid a patched offline put

**Found by** a model reviewer of [the stamp `undone_times`](late-patch-of-first-of-many-reverted-puts.md).

**Symptom.** A tablet put an order offline, during 100 bad puts of another device. After their revert it patched its order. The restored document got that patch, and the tablet's put was only a conflict.

**Cause.** The range of times stood for the puts of every device, since an origin did not say who had made it.

**Fix.** The first patch of a put adds 16 bits of a hash of that put's author to `base`, and `undone_times` has those of the reverted device. An origin of another author is outside the range. Release 2bb644c accepts the third number, and drops it.

**Rejected.** A list or a filter of all reverted origins grows with a runaway device's puts, and each later patch copies it.

**Still open.** The put stays a conflict, as before, if either hash is missing or the two collide: a node of 2bb644c has written the patch, the origin is a delete, or long reverts of two devices share the range.

**Cost.** Up to 6 B per patched document.

**Tests.** `long_revert_hides_patched_offline_put`.
