# A migration copied an undone value through a view with a column named `owner`

**Found by** a model that ran Liquibase with `splitStatements:false` on MariaDB, beside writers that all rolled back. One call ran `USE` of another resource's database, `ALTER VIEW ... AS SELECT name, id AS owner FROM product`, and a copy from that view. 3 of its 50 rows kept an undone value.

**Cause.** [`EarlierStatements`](copy-after-change-in-same-call.md) took any `ALTER` whose third token from the end is `OWNER` for a change of ownership.

**Fix.** It also requires the `TO`.

**Test.** `ScriptNameResolutionTest#alteredViewWithOwnerColumnWaitsForWriter`.
