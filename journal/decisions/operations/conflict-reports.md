# Conflict reports

Status: current.

**Problems.** The undo stopped at the first changed row, and `restore` then overwrote all of them. The report copied 64 characters per column, and the
database's error text, into the coordinator's log.

**Decision.** The planner always plans the whole undo and collects every difference. The coordinator gets tables, columns and counts. Keys count as values,
since they can be e-mail addresses. `recover show` runs the same planner against the database and prints the values.

To bind `restore` to the report:

| Option | Result |
|---|---|
| Send a digest to the coordinator and back with the order | Changes the log, snapshot and wire formats, and a hash of a short value reveals it |
| Store the conflicting rows in the database | A new table, or a record that may outgrow `max_allowed_packet` |
| Store a digest in the first undo record | Chosen: 33 bytes, deleted with the record |

A `restore` that finds another digest does not store the new one. If it did and its reply were lost, the redelivered order would match and overwrite rows that nobody had seen.
The operator has to choose `retry` for a new report.
