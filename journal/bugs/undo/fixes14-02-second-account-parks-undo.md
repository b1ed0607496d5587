# A permitted write was parked because only phase two saw the other resource

**Found by.** A model, testing the [fix for renamed schemas](operator5-03-undo-in-schema-of-former-name.md) (fixes14/02), which had caused it.

**Symptom.** On MariaDB, the service's account had a grant on one table of another resource's schema. The write was accepted, and its undo parked.

**Cause.** The write looked for `quorate_resource` with the service's account, and the undo with that of phase two.

**Fix.** The write asks both accounts, and is refused.

**Rejected.** Applying the undo if the home's name is unchanged: after a move to another server, the second schema can be another resource's database.
For the same reason, an undo that is pending while its second schema becomes a resource stays parked.

**Test.** `LeastPrivilegeTest#writeToResourceThatOnlyPhaseTwoSeesIsRefused`.
