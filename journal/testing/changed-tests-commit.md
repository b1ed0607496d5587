# Tests that changed with the guarded commit

| Test | Change | Reason |
|---|---|---|
| `RoundTripTest` | The counts are one lower, unless the driver can reconnect | The commit carries the checkpoint's read |
| `DatabaseMoveTest`, tests of a missing procedure | On MySQL they drop `quorate_commit_write` as well | A branch can commit with either procedure |
| `LeastPrivilegeTest#checkListsEveryRefusalAndMissingPrivilegeAtOnce` | It grants `quorate_commit_write` as well | `quorate check` lists a missing optional procedure, as it does `quorate_begin_branch` |
| `MysqlFamilyTest#timestampsInRepeatedHourStayDistinct` | The zone's definition moved into a method | Another test uses it |

An independent review found each change as strict as before: the round-trip counts only fell, and the tests of a missing procedure still remove every way to commit.
