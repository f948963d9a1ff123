# A relay refused to start from an intact backup after a change of CA

**Found by** a model tester of 5fd08f4, which caused it. The old CA had signed the fleet's only revocation after the new CA's enrolments. A relay that was restored from a backup of that time exited.

**Cause.** A backup has one copy of the revocations and no `signer`, like the directory of an earlier release. A relay took a single invalid entry there for damage if it was newer than its own enrolment.
The wrong guess was that an old CA signs nothing after the new one has begun to enrol.

**Fix.** The refusal is undone.

**Rejected without being built.** A `signer` in the backup helps no existing backup. An exception for restored directories still refuses an upgrade together with the change of CA.
The error's remedy, deleting the file, also discards the old CA's revoked names.

**Cost.** [Two wrong characters in an earlier release's only revocation](upgrade-drops-revocation-beyond-repair.md) pass for another CA again, as in every release. That needs rare damage, and the refusal needed none.

**Tests.** `TestRelayStartsWithANewerRevocationOfAnotherAuthority`, and the case `restore_after_new_ca_refuses_start`.
