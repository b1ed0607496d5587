# The heap of an undo

Status: current.

**Problem.** An undo reads and plans all records of its transaction in one database. Only each record had a limit, so a service could write a transaction that it could not undo.

| Option | Verdict |
|---|---|
| Undo the records in chunks, within one local transaction | Not built. The plan finds conflicts before it writes, so that the undo's own triggers and cascades cannot look like one. A report and an operator's `restore` also cover the whole transaction. Chunks would lose both |
| A fixed limit for each transaction | Any constant is too high for a small heap, or refuses what a large one undoes today |
| **Refuse the local commit that would take the undo beyond half of the heap** | Chosen |

`UndoMemoryBudget` estimates eight times the records' bytes, plus 600 bytes per change. An instance counts its own records in memory. It queries the stored size, which includes those of other instances, after 256 KiB and then
after each growth by an eighth; MySQL reads a value to find its length, so a query for each record would be quadratic. A record whose estimate is below 16 KiB costs one comparison.

An undo reads whole rows, while the record of an update has only the changed columns. So `WideRows` also counts each updated row of 2 KiB or more, once and with five times its size.

Phase two first reads the sizes, and then each record above 16 KiB by itself. If the records exceed a third of its heap, it fails that order with the heap that it needs, and another instance gets it.
The resolution `keep` reads no large record.

## What remains

- The limit assumes that the instances of a service have similar heaps. The changes that other instances wrote count only by their bytes.
- The large values of rows that other instances updated are not counted.
