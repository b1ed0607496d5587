# In Node.js, the check for lost updates missed some, and failed correct writes

**Found by** a model, testing the fixes for release 0.5.

**Symptom.** An update was lost after a `FOR UPDATE` of another row, if a column had its table's name, or if the query's key had a cast or was a UUID in upper case. An update failed in every retry after a query with its own parser. So did an upsert with a number for a text key.

**Cause.** A locking query ended the check of its columns in all rows. A name after any comma counted as a self-join. The check compared the results of two parsers, and a text column with a number.

**Fix.** A locking query covers a row only if it may have returned it. Only `FROM` clauses name tables. The parser of each read gets the current value's text. The number becomes a string. A key's constant may have a cast, and a UUID's is compared in lower case.

**Tests.** `conformance.test.ts`: "a stale value is not replaced", "an update loses nothing", "a column with the name of its table is checked" and "a query's own parser does not change the check".

**Cost.** The rows of locking queries count towards the branch's last 1,000.
