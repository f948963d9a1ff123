# An upgrade dropped a damaged revocation

**Found by** a model tester, from the code. A relay of caf0db8 had one revocation, with a flipped bit. After the upgrade it served the revoked tablet.

**Cause.** Earlier releases save one copy and no signer. Without a valid entry beside it, an invalid entry counted as another CA's.

**Fix.** For such a file, `RepairRevocation` tries every replacement of one base64 character, and takes the one whose signature verifies. Damage that breaks the base64 already stopped a relay.

**Failed attempts.** The first fix missed damaged padding, which changes the length; a second model tester found that. Refusing to start. That also refuses an upgrade with a change of CA in one restart, which `new_ca_revives_recently_revoked_relay` requires.

**Cost and limits.** Up to 128 signature checks per character, at that one start. Damage that changes several characters and leaves valid base64, in every entry of the file, passes for another CA, which is [a further bug](upgrade-drops-revocation-beyond-repair.md).

**Tests.** `TestUpgradeRepairsTheOnlyRevocation`, `TestUpgradeRepairsThePaddingOfTheOnlyRevocation`, and the cases `upgrade_drops_damaged_revocation` and `upgrade_drops_revocation_with_damaged_padding`.
