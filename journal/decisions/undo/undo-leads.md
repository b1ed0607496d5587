# Leads on undo, DDL and durability

Status: current.

A model went through the testers' leads.

| Lead | Result |
|---|---|
| Fractions in a SQLite counter; an outdated durability result; a checked exception of a try | Confirmed by tests, and fixed |
| The commit of an aborted transaction throws behind PgBouncer | Confirmed and fixed: `PgbouncerTest` |
| A backfill locks the tables that it reads; `LOCK=NONE` DDL runs under `LOCK TABLES` | The guard takes no table lock any more |
| A migration needs a second connection on MariaDB and MySQL | True, and documented |
| A lease never expires in short-lived instances | Confirmed, and open |
| Phase two loads definitions that hide a cascade | On MariaDB and MySQL the account that cannot see it had its first write refused, so no undo ran. The test was dropped |
| `keep` drops other credits; `recover undo-records` checks neither name nor cluster | Fixed earlier, by reading |
| A second schema is not remapped after a copy | Not run. Nothing records its new name |
| `lower_case_table_names=1`, MySQL 8.0, a volatile function in a streamed result | Not run |

The other leads of the `mysql` and `postgresql` summaries have journal files of their own.

The seeded tests of issue 20's causes are `InsertCapturePropertyTest` (W1), `CreditEquivalenceTest` (W2), `ExactUndoPropertyTest` (W8) and
`BypassingDdlPropertyTest` (W12). W13 had none. `ParkedUndoTest#randomWritesAreUndoneOrRefused` fails on bee8636 at its second seed on PostgreSQL.
