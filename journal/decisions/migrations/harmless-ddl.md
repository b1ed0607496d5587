# DDL waits unless it is recognized as harmless

Status: current.

**Problem.** `MigrationEffects` listed dangerous words and objects, and let the rest through. Testers found twelve statements that passed and broke an undo, and a column name that was taken for a keyword.

**Decision.** The classifier lists what is harmless. `AdditiveActions` parses new columns and indexes word by word, and an unknown verb or object concerns every table. `CatalogEffects` then answers what the text cannot:
domains, tables without a key, large values, and the callers of a routine. The wrapper, migration tools and `quorate check --migration` share both.

| Option | Verdict |
|---|---|
| Every replaced function waits for all writers | Rejected on paper. Repeatable migrations replace functions at each deployment, and would stall all tables |
| Only `pg_depend` finds a function's tables | Rejected: it has no entry for a call in a PL/pgSQL body. A search of the bodies for the name can only err towards waiting |
| Every index waits | Rejected: a concurrent build would block all writes to a large table. Only an expression or a large value can make an undo fail |
| The DDL guard uses the same classifier | Not possible: it runs in the server, for clients without the wrapper. It compares catalog rows instead, and covers less |

`REVOKE` stays harmless. An undo without its privilege is retried, and passes after the grant.
