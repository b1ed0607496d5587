# In prepared mode, an upsert or a binary key lost an update

**Found by** a model, testing release 0.4. Reading the code showed the keys.

**Symptom.** A branch read a balance, another transaction committed a debit, and the branch's upsert overwrote it. So did an update by a date or a binary key, such as Hibernate's UUID on MySQL, and one that assigned `NULL`, `TRUE` or `FALSE`.

**Cause.** `RowStatement` parsed only `UPDATE`, and a key could only be a string, a number or a UUID.

**Fix.** Each row of an upsert becomes an equivalent update by key, which the existing check handles. Without a conflict target, as on MySQL, every unique key counts. The key is bound as untyped text, because an insert accepts a number for a text column, whereas a comparison fails on PostgreSQL and scans the table on MySQL.
The check locks only a row that the branch has read, so it takes no gap lock for a new row.

**Tests.** `LostUpdateTest`: `upsertOfStaleValueIsRefused`, which was expected to fail, `eachUpsertFormIsChecked`, `upsertThatLosesNothingCommits`, `eachKeyTypeIsChecked`, `upsertWithConvertedKeySucceeds` and `keywordLiteralsAndKeysWithCastsAreChecked`.

**Cost.** One round trip for each row of an upsert that replaces a value which the branch has read, and two for a table's first one. Two such transactions without any lock now conflict, where the later one won.

A model found that the first version scanned all read rows for each upserted one: 11.5 s for a batch of 30,000, against 0.55 s. A hash set of the read keys now filters them. No test pins that, because it shows only as CPU time.

**`MERGE`** was added later. One whose source is a `VALUES` list or a select list of constants, as Hibernate and jOOQ generate it, becomes an equivalent upsert. The tests are `eachMergeFormIsChecked` and `mergeThatLosesNothingCommits`. [An upsert after an empty result](prepared-upsert-after-empty-result.md) has its own entry.

**Open.** A `MERGE` from a table, `INSERT ... SELECT` and an update with a subquery. Their rows are known only after a second evaluation of the source, which can have side effects, select other rows, and lock in another order. The tests `mergeFromTableIsRefused`, `upsertOfSelectedRowIsRefused` and `updateWithSubqueryIsRefused` are expected to fail.
