# Unvalidated constraints of domains and partitions parked an undo

**Found by.** A model, testing the real system (clients6/03).

**Symptom.** On PostgreSQL, the rolled-back repair or delete of a row stayed if the row violated a domain's `NOT VALID` check, or version 18's `NOT NULL ... NOT VALID`.

**Cause.** The before image was tested only against the table's own checks.

**Fix.** `PostgresqlUndoLimits` looks for such constraints in the table, its partitions, and domains at any depth of its types. A branch that updates or deletes a row there
tries its undo, and is refused if that fails. The validity condition now includes these constraints. [The trial has limits](clients6-06-old-row-is-rejected.md).

**Failed attempt.** The first version added each domain's check to the row images. A model that tested it found two regressions (fixes22/01, 02): it refused updates of other columns, for which the server
does not evaluate the domain, and a check that raised an error failed local writes.

**Cost.** The trial, three more catalog queries for each load of a definition, and one lookup in each check of a table with domains or partitions.

**Test.** `RejectedUndoTest#deleteOfUnrestorableRowIsRefused`, whose `NOT NULL` case runs only on PostgreSQL 18, and `#violatedDomainPermitsUpdateOfAnotherColumn`.
