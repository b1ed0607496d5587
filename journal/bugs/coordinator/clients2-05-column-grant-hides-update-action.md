# A column grant hid an ON UPDATE action on MariaDB

A model found it while testing the released programs. A rolled-back update left NULL in a hidden child.

## Cause

`CascadeCounter` took a denied update of the first column to mean that the account can update none.

## Fix

It tries each column.

## Test

`LeastPrivilegeTest.hiddenUpdateActionIsRefusedWithColumnPrivilege`.
