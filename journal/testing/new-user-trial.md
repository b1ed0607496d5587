# A trial as a new user, and a review

A model that wrote none of the code followed only the README and `docs/`, from a `file://` clone and from the release
archive. It used 12 cores of a busy machine and a Maven repository that held the third-party libraries but none of
Quorate's, so the times exclude downloads. The systemd steps were read, not run.

## What worked at the first attempt

| Step | Result |
|---|---|
| `bin/quorate demo` in a new clone | 48 s with the build; the audit balanced |
| Ctrl-C in the archive's demo, during startup and under load | Exit code 130 within 0.6 s; no process or file remained |
| `mvn install` of the libraries, with Maven on JDK 17 | 95 s; the build found JDK 25 by itself |
| `init`, `server` and `status` from the archive, three nodes with TLS | Healthy |
| Two Spring Boot 3.5 services outside the repository, from `docs/guides/spring.md` | One order committed, and a failed one was undone in both databases |
| `transactions list`, `waits`, `hot-rows` and `show` while one order waited for another | Each named the row or the transactions |
| The README's Java example on `quorate-sdk` and JDK 17 | Committed once and rolled back once |
| A used port, a locked data directory, a wrong certificate, a file of the wrong kind | One line with the cause |

## What got in the way

| Problem | Fix |
|---|---|
| The guide's `quorate status` after `init` had no `--config`. It asked `127.0.0.1:7450` and reported a development cluster there as healthy | The guide exports `QUORATE_CONFIG` and states the default |
| The README's example did not say where its library or `client.toml` come from | Two commands in the README |
| After a restart of `quorate dev`, a service refused to start, because its database belonged to the previous cluster | The guides use `--directory`. The refusal is right and stays |
| A Spring service could not declare a stored function safe: the option had been added to the wrapper only | The property `safe-functions` |
| `client.toml` errors printed a Java exception or two lines of parser state, and listed no valid fields | One reader; see below |
| A byte order mark was accepted in a node's file, but not in `client.toml` or a workload | The same |
| `control_port = 7449.5` in an address file was truncated | Refused |
| Four `[storage]` values in the manual predated a change of the defaults | Corrected. `NodeConfigFileTest` now reads the manual's defaults. The second copy of the `[raft]` table is deleted |

80 variants of a node's, a client's and a workload's file, as other editors save them, showed no misread. The byte order
mark was not among them; it was found by reading the three parsers side by side.

## Duplicates

A search for repeated lines found almost nothing. The real duplicates did the same job with different lines.

| Job | Copies | Decision |
|---|---|---|
| Typed TOML fields | Client, test kit | Merged into `TomlTable`. The workload's ranges, its second job, moved to `RangeFields`. All 15 workload files parse to the same values |
| TOML as records | Server | Retained. It also writes files, and the server must not depend on the client. Parsing and its errors were later merged into `TomlReader`, in the protocol module |
| TLS credentials | Client, server | Retained. The client uses Netty's builder and ships no Bouncy Castle; the server needs the chain for roles, expiry and its own authority |
| Parsing `host:port` | Client, server | Merged into `AddressSyntax`. The two grammars differed: only the server accepted a hyphen in an IPv6 zone |

## Second trial, from the archive

Another model that wrote none of the code installed three TLS nodes in three zones from the archive of 8fcaac9, and again from that
of a78d127. It installed the libraries into a copy of a Maven repository without Quorate's, and added the starter to two Spring Boot 4.2
services with Flyway, gRPC and a try-confirm-cancel action. It did not use systemd or the web console.

`init`, `server`, `certificates service` and `status` worked at the first attempt. It then broke a checkout in seven ways: an exception in the
initiator, in an HTTP and in a gRPC participant, a failed try, a foreign-key violation, a lock wait timeout, and a write past the wrapper.
On a78d127, `transactions show` named the cause of each, with the service or the row. `recover show` and `transactions resolve` repaired the last.

| Problem on 8fcaac9 | On a78d127 |
|---|---|
| With `quorate.client-file`, every service was named `client` in a diagnosis | The application's or the resource's name |
| A gRPC handler's exception read "HTTP status 500", and a failed try had no cause | The exception's class, and the action |
| The archive had ten broken links, and three pages described removed limits | No broken link or anchor in the README and `docs/` |
| Without DDL rights, the startup error was only "Access denied" | It names the tables and `quorate schema` |
| `quorate schema` omitted the tables of try-confirm-cancel | The service starts with its output |
| `quorate check` does not list Quorate's own missing tables | Unchanged |
| The version is `0.1.0-SNAPSHOT`, while the changelog says 0.2.0 | Unchanged, so that existing builds resolve it |

A review of dbde1d7 had called the product not adoptable. Its points now stand as follows.

| Point | State |
|---|---|
| `@Version` loses writes; OpenFeign loses the transaction; another database takes a resource's undos | Fixed, and run again; see [orm-trial.md](orm-trial.md) |
| No way to learn why a checkout failed | Fixed, and run again |
| Settings leak through PgBouncer | Fixed, and run again |
| Undo records cannot be read; no check before the first checkout | `recover show` and `quorate check` work, also with a `jdbc:mysql:` URL |
| The cost for ORM code, the stall after `CREATE VIEW`, the rate of a flash sale, backups and adding nodes | Not tried again |
| The libraries are local snapshots, and there is no container image | Stands |
