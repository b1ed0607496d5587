# Hibernate's memory after an undo

Status: current.

## Problem

An undo changes rows without Hibernate, which keeps state in memory. An outside trial of the first release found:

| State | Result |
|---|---|
| A block of ids from a generator table | One rollback undid the allocation, and 49 later inserts had duplicate keys |
| The entity manager of `open-in-view` | A retry in the same request debited twice, even with `PESSIMISTIC_WRITE`: 80 instead of 90 |
| The second-level cache | The undone price, 1 instead of 100 |
| A `@Version` number | 33 of 34 rolled-back writes survived |

Only the chosen designs were built. The others were rejected by reading the sources of Hibernate 6.6 and 7.4.

## Id allocation

| Option | Verdict |
|---|---|
| Declare the generator tables, found in the metamodel | The wrapper would need a third kind of table, and a custom generator would be missed |
| Suspend the context in Hibernate's `IsolationDelegate` | It is the one path for work that must outlive the local transaction. But the write is then local, and strict mode refuses it |
| **The same, on a connection straight from the pool** | No global transaction locks these rows, so the lock check would only add a round trip |

Schema management takes the same path, because `ddl-auto` inserts the generator's first row. Hibernate loads the hook as a
Java service, so it also applies to a persistence unit that Spring Boot did not build. `TransactionCoordinator` is
decorated with a dynamic proxy, so that one jar serves both major versions.

## Second-level cache

An undone value enters the cache in two ways: the writer stores it at its local commit, or any reader on any instance
loads it before the undo. A cache hit also bypasses read validation, so a later transaction could commit a write based on it.

| Option | Verdict |
|---|---|
| Store nothing in a global transaction, and evict after a rollback | This was the first plan. Other readers still store the value, the undo may run on another instance at an unknown time, and a load can overtake the eviction |
| Hold Hibernate's soft locks until the undo | It covers updates. An insert with an `IDENTITY` key does not reach the cache, a bulk update only evicts, and a crash leaves a shared cache wrong |
| Refuse to start with a cached entity | Correct, but it stops services whose results would be right without the cache |
| **Cache only `excluded-tables`** | Global transactions cannot write them, so it is exact with any cache provider and after any crash |

The cost is a database read for entities that checkouts write, and one property for reference data. The startup log names
the affected entities. The query cache follows the same rule through its timestamps.

## Versions

The integrator declares each hierarchy's version column with its subclass and secondary tables. The wrapper refuses a
global write to a table with a timestamp version; the starter reports that at startup instead of at the first checkout.

A wrong guess: the first MySQL test used the MariaDB driver. Hibernate then chose MariaDB's dialect and its sequences, so
the test never reached the `_seq` table. The tests now use each product's own driver.

## The end-to-end check

`TransferTest` runs six read-modify-write styles, each with four clients on ten accounts in two services, with 10% rollbacks,
retries and a killed leader. One run commits about 1,400 transfers per database. Before read validation, it found wrong
balances for an unversioned entity under an application lock on PostgreSQL, and none in that run on MariaDB or MySQL, so
it is a weak detector there. With validation, every balance was exact on all three.

| Style, on PostgreSQL | Attempts per transfer, before | With validation |
|---|---|---|
| `@Version`; the same with a detached entity | 1.44; 1.47 | 1.45; 1.53 |
| `PESSIMISTIC_WRITE`; `FOR UPDATE` | 1.00; 1.00 | 1.00; 1.00 |
| An application lock | 1.00, and wrong | 1.11 |
| MyBatis at `SERIALIZABLE` | 1.44 | 1.41 |

Each figure is from one run on a shared machine, so throughput is not compared.
