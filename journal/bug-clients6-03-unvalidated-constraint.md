# Unvalidated constraints of domains and partitions parked an undo

**Found by.** A model, testing the real system (clients6/03).

**Symptom.** On PostgreSQL, the rolled-back repair or delete of a row stayed if the row violated a domain's `NOT VALID` check, or version 18's `NOT NULL ... NOT VALID`.

**Cause.** The before image was tested only against the table's own checks.

**Fix.** `PostgresqlUndoLimits` collects the constraints of the table, of its partitions, and of domains at any depth of other domains, arrays and composite types. Such a write is refused.
A domain's `VALUE` is cast to the innermost base type, because a cast to a domain would raise the violation in local writes too. The validity condition now includes these constraints.

**Cost.** Three more catalog queries for each load of a definition, and one lookup in each check of a table with domains or partitions.

**Test.** `RejectedUndoTest#deleteOfUnrestorableRowIsRefused`. Its `NOT NULL` case runs only on PostgreSQL 18.
