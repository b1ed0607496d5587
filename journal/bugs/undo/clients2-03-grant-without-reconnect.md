# A grant made a rollback lose cascaded rows

A model found it while testing the released programs. After the `GRANT REFERENCES ON *.*` that a refusal named, an undone delete
lost its hidden children.

## Cause

`SHOW GRANTS` lists the current grants, but a session keeps the global and schema privileges with which it connected.

## Fix

Such a grant counts only if the account had it when the data source was wrapped. The refusal asks for a restart.

## Test

`AccountPrivilegeTest.grantThatOpenConnectionsLackDoesNotPermitHiddenCascade`.
