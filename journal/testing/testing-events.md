# Testing durable events

## Load with faults

Three nodes and six Spring Boot instances ran as processes, three on PostgreSQL and three on MySQL, with plain, lazy and routing data sources and both transaction managers. A quarter of the
orders were declined. Events came from plain, read-only and remote branches, `@DomainEvents`, `@PostPersist`, local synchronizations and nested transactions, and from branches with a
contended row or a hot debit, reservable or not. Replays and combined debits were provoked, but not counted. Each instance and each leader was killed once, each instance was paused for 8 s, and one listener failed for a minute.

Of 8,698 orders, 5,553 committed. A plain, an `@Async` and a future-returning listener each got exactly those, with stable ids. So did the polling relay of the manual, in 12,646 publications, because
three instances poll each table. As a control, a plain `@EventListener` failed the same check with about 3,000 rolled-back events. A second run, after the fixes below, had the same result for 6,615 commits of 10,322 orders.

## Finds

| Find | Options | Result |
|---|---|---|
| A crash could lose the send of a transactional `KafkaTemplate`, after only a warning | A list of broker packages would miss others, such as Redis's transactions | Spring's own callbacks need a declaration like all others. With a real broker, the undeclared send rolls back with its order, and the declared one follows the outcome |
| In AspectJ mode, `@Async` returns before the listener runs, so the relay would delete its event. This is from the aspect's source; no woven service was run | The aspect is a singleton of the JVM that passes exceptions to its handler, so running it inline needs two private fields | Refused; the remedy is to remove the annotation |
| Eight blocked calls stopped a listener | A timeout fails a slow listener forever, and an interrupt does not end a socket read | The pool gains a thread for each call over 5 s, up to 200 |
| A service started although its phase-two account could not delete events, which an undo needs | A check at each publication costs the checkout | The outbox does not open |
| The manual said that an `id` permits renaming the event's class, and setting a new `id` also strands stored events | | The manual lists each change. Twenty events survived a rename and a removal, and arrived once the `id` had the former name |

A service whose last listener is removed opens no outbox, and so does not warn about the remaining events. The manual says so.

## The duration of `EventCrashTest`

It now starts four service processes instead of six, without unrelated auto-configurations. In one run each, at a load average of 40 to 75, the load test fell from 61 s to 43 s, but the class only from
89 s to 86 s. The other test includes the start of the shared cluster and database, and its second run competed with other test classes. The gain on an idle machine is not measured.
