# Three errors in the repair of an undo (operator3/04, 05 and 06)

A model found them while testing the real system. `RepairTest` shows each.

| Symptom | Cause | Fix |
|---|---|---|
| `recover resolve rollback` refused a trigger that the service had declared safe | The command has no declarations | The record marks such tables. One of release 0.2 still needs `restore` |
| `recover show` printed a current row that the database did not have | It printed the planner's row, with later changes reverted | It prints the stored row, and the after image with later amounts |
| `restore` revived or duplicated a row | An update of a key, or without one, is a delete and an insert | It changes nothing if the inserted row is missing |

The script of the last one expects the changed keyless row to be overwritten. Nothing tells that row from one that was deleted and another that was inserted.
