# fixes31: 4110f1fc, compared with 8c50b7a4

## The changed checker (55198c3a)
The checker was wrong. `PhaseTwoBacklog` queues barriers by branch once their order has settled, and a batch's cost limit can separate two of one transaction.
The batch was delayed by 4 s. The row has its initial balance and version 3, so it was undone once. No record or lock remains, and no node logged a conflict.

The SQLite checker is as strict: it still requires that the undo preceded the conflict. The JPA checker is slightly weaker: it requires only `delayMs`,
so it now accepts a partial loss before the undo from the delayed instance, as it already did a total one. `report_partial_loss_before_undo` is detected there only because it has `delay_ms=0`.
A real loss should still fail the checks of the final rows and locks. Accepted, but the journal's "Both remain violations" needs that qualification.
The record still fails `check_begin_time` 945 times, during about 10 s of `OVERLOADED` refusals. Too little CPU is a plausible cause, which was not verified.

## Finds (causes are from reading)
| Find | Origin | Result |
|---|---|---|
| 01 | Regression of a9d26224 | With a callee on the SDK of 8c50b7a4, a repeated relay commits two debits, 5 of 5. Unreleased builds only |
| 02 | Older; 9e9cd618 is incomplete | An unchanged `save` in a `BEFORE_COMMIT` listener returns 200 and is lost |
| 03 | Older; 9e9cd618 is incomplete | The same for a bean that extends `SimpleJpaRepository` |
| 04 | Regression of 9e9cd618; 8c50b7a4 fails too | The same for a `save` that cascades from an excluded entity |
| 05 | Older; 3f3b6348 is incomplete | A comment or `E'...'` in a reset of `transaction_read_only` lets a replica's write survive |

## Held
- 3,000 call trees: all 1,214 with duplicate writes rolled back, all 1,615 without discarded writes committed, and all row counts matched. 20 of 20 commits of 8c50b7a4 replay as commits.
- Admission: all 10,000 transactions committed, with 1 to 30 branches and fsyncs of 25 to 151 ms.
- Eight forms of `save` and delete, two retries with a stale value, and excluded saves without a coordinator. Four nested HTTP calls.
- Trigger times: 61 of 73 runs. The others: 4 with a time from 2038-01-18 on, 2 where a safe trigger updates the same row (its time is not restored), 2 refusals of a keyless table, 4 undos parked by an outside write.
- No write survived `COMMIT` or `ROLLBACK` as SQL on a replica. fixes28/01 is partly fixed: a writing retry still fails once more.

## Changed tests (read, not run)
- `HttpPropagationTest` is weaker: one passing case became an expected failure, which the known issues list. It also gains a case.
- `ReceiptTest` now gives its marker a prepared branch, as the new rule requires. The other tests only gain cases or lose an expected failure.

## Leads, not run
- Logs of builds from ef5380c9 until e3232f3e have execution keys without the flag, so a rollback could replay as a commit.
- Admission under a real overload; node faults; Spring Data on Boot 3.5, MySQL or several persistence units.
