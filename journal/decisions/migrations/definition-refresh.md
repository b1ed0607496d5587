# Definitions are refreshed on another thread

Status: current.

**Problem.** Cached definitions expire after 10 s, which bounds the age of what no write verifies, such as privileges. Request threads reloaded them, and then resolved every name and routine again.
At 60 checkouts per second that cost PostgreSQL 0.4 ms per checkout, and one checkout took over 100 round trips.

**Design.** The first statement after 7.5 s starts a thread, which borrows a connection of the pool. It loads the tables, names and routines in use, and publishes them together.
On PostgreSQL it first hashes the versions of the catalog's rows. If that hash is unchanged it keeps the definitions, and with them every plan, for up to 5 minutes.

| Case | Handling |
|---|---|
| A statement has loaded a definition since the last refresh | Full reload, because its snapshot may have been older than the hash |
| Over 5,000 relations; MariaDB and MySQL | Full reload. The hash would cost more, or does not exist |
| No statement between 7.5 and 10 s, or the refresh fails | The next statements load what they need, as before |

The connection of phase two was rejected, because its account may have other privileges. The gain in CPU was not measured by itself.

**Test.** `DefinitionRefreshTest`.
