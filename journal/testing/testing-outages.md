# Testing queries during outages and on replicas

Two Spring instances with JPA, `JdbcTemplate`, an outbox and pools of 10 ran against three node processes, on MySQL and on PostgreSQL. PostgreSQL had a standby with
500 ms of lag as the `readOnlyDataSource`, directly and through PgBouncer. A third of the transactions rolled back. All nodes were paused for 8 s, and later killed for 23 s.
The load was closed-loop on an overloaded machine, so the latencies only compare cases.

On PostgreSQL, none of 24,326 reads returned an undecided value, while an unvalidated control query returned 144. Without local writers, keys, indexes, ranges, streams and
REPEATABLE READ transactions on idle rows had medians of 2 to 9 ms during the outages, and a maximum of 1 s.

| Find | Fix |
|---|---|
| Each local write kept its connection for the 5 s request timeout. With 12 writers, idle rows took 5 to 10 s throughout the outage: 34 reads instead of 712 | `OutageRelease` rolls back and returns the connection after 1 s of silence, while the check stays outstanding. Failing at once would also fail writes in a slow failover |
| Every client could start on an unconfirmed database, even that of a halted group | Only a client of `connectOrDefer` does |
| An instance that had started on an outdated copy read an undone write once the coordinator answered its checks | `DeferredClaim`: no check precedes the accepted claim, and a refusal fails `getConnection` |
| A service with an event listener could not start during an outage | Opening an outbox reads only metadata, which needs no claim |

After the fixes, with a third instance that started during the outage, none of 36,382 reads on PostgreSQL and 35,196 on MySQL returned an undecided value; the control returned 220 and 158.
With the 12 local writers, idle rows were read 637 times instead of 34.

## Open

- Branches keep their connections for the request timeout. No new ones begin while all nodes are down, so that delay ends by itself; it does not if only the resource's group is down.
  Releasing them would add replays to checkouts under overload, which needs a measurement first.
- After the pause, reads of busy rows on the standby failed with 40001 although the coordinator was back, and PostgreSQL cancelled queries for conflicts with recovery.
  The suspected cause is that waiting queries keep snapshots, which stall the replay. One run with `hot_standby_feedback = on` had neither failure, so the manual now asks for it.

## The undo epoch

An undo after the first epoch either leaves a new barrier, or that barrier's deletion follows a higher checkpoint. Both change the epoch. A review found no counterexample.
The model has no database failover.

Not tested: a database failover during an outage, large undo records, a newly excluded table on a lagging replica, changed declarations at a deferred start, and MySQL replicas under load.
