# Writes were accepted that the account could not undo

A model found it while testing the released programs. The undo was retried until someone granted more.

## Cause

Phase two's account was checked only if the application's lacked a privilege, and a grant on any column counted for all.

## Fix

A separate account is always checked. An undo of a delete needs `INSERT` on every column, and one of an update needs `UPDATE` on
the columns that change without being named. Cost: a separate account's pool lends a second connection.

## Test

`LeastPrivilegeTest.writeWhoseUndoLacksColumnPrivilegeIsRefused` and `writeThatAccountOfPhaseTwoCannotUndoIsRefused`.
