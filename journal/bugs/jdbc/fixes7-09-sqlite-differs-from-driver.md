# Two results differed from those of the SQLite driver

**Found by.** A model that tested the real system. Generated keys were empty without an `INTEGER PRIMARY KEY`, and `getMoreResults` failed after `ATTACH`.

**Cause.** Keys came only from a counter column. The driver rejects `KEEP_CURRENT_RESULT`.

**Fix.** Requested keys come from the implicit row id too, and no further result is expected on SQLite. Without a request, the keys of such a table are still empty.

**Test.** `SqliteResultTest`.
