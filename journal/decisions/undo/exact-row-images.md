# Exact row images and lock keys on PostgreSQL, MariaDB and MySQL

Status: current.

## Problem

Most reports against comparable systems are undo records that are silently wrong: a timestamp loses its
fraction or moves with the JVM's zone, a decimal comes back as an integer, a driver returns a class that the
serializer does not know. Lock keys have the mirror problem: `'abc'` and `'ABC'` are one row under MySQL's
default collation and two keys in Java.

## Options for values

| Option | Result |
|---|---|
| `getObject` and `setObject` per JDBC type | Not built. The class and the value depend on driver options (`tinyInt1isBit`, `connectionTimeZone`), and MySQL's text protocol sends a `FLOAT` with six digits: 1.2345678 arrived as 1.23457 |
| PostgreSQL's binary send functions | Not built. They ignore the session, but pgJDBC cannot bind a binary parameter of an arbitrary type |
| `column::text` on PostgreSQL | Depends on `TimeZone`, `IntervalStyle`, `extra_float_digits`, `bytea_output` and `lc_monetary`, also inside arrays, ranges and composites, so a phase-two session would see a false conflict |
| **The server converts, with an expression per column** | Chosen. An image is null, a long, a double, a decimal, a string or bytes |

PostgreSQL's common types have direct expressions. All others go through one function whose `SET` clauses fix the
settings, so an extension's type needs no code. On MySQL, text travels as UTF-8 bytes and a `TIMESTAMP` as Unix time.

## Options for lock keys

Folding case and accents in Java cannot be shown to cover every collation (`ß` = `ss`, a no-break space as padding,
contractions). A table of per-character weights read from the server misses contractions too. So the server
computes the key: `WEIGHT_STRING` without trailing pad weights, or `hash_array_extended(ARRAY[column], 0)`, which is
the hash that PostgreSQL's own joins use. The cost is a preliminary read for such keys.

`WEIGHT_STRING(column AS CHAR(n))` looked simpler, but MySQL counts characters and MariaDB counts weights: `'ßß'`
gave five weights on one and three on the other.

## Ordering undo records

An `AUTO_INCREMENT` column or `nextval` would replace the `LAST_INSERT_ID()` or `lastval()` that the application
reads next. `MAX() + 1` takes gap locks under InnoDB's REPEATABLE READ, and transaction ids are adjacent.
`UUID_SHORT()` depends on the clock at startup. PostgreSQL therefore uses the WAL position, MariaDB a sequence, and
MySQL a procedure that restores `LAST_INSERT_ID()`.

## Wrong guesses that the real servers exposed

- `CAST(double AS CHAR)` is exact on MariaDB. MySQL cuts it to 22 characters, so -1.2345678901234567e-14 came back one
  digit short. Only the run against a real MySQL server found it.
- I classified an exception without a SQLSTATE as a lost connection, because HikariCP reports a closed one that way.
  An undo conflict has no state either, so on the servers a conflict was retried for ever instead of being parked.
- An upsert looked for conflicts with `column = (expression)`. The property test hit `money = numeric`, which has no
  operator. The same comparison misses a rounded decimal, and on MySQL matches `'07'` for the number 7, after which
  the inserted row had no undo record. Each column now has a conversion to the value that it would store.
- `FROM_UNIXTIME` is ambiguous in the hour that a zone repeats. Phase two runs in UTC, but phase one looks rows up by
  key in the application's session, so such a key is refused.
- HikariCP evicts a connection on SQLSTATE 0A000, which is also PostgreSQL's "cached plan must not change result
  type". The retry after an added column failed with "Connection is closed" once the driver had prepared the query.
- I wrote composite keys as a chain of `OR`, expecting the MySQL optimizers to ignore the index for a row list. Both use
  it. The chain was quadratic on MariaDB: an update took 193 ms for 1,000 rows and 2,662 ms for 10,000. With a row
  list the same test took 185 and 669 ms (both on a heavily loaded machine).
