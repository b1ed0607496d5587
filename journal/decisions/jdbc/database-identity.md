# Which database a resource is

Status: current.

**Problem.** An order went to any instance that polled for the name, and a database without the record reported success. Outside
checks of the first release lost 137 of 301 rollbacks to a second database of the same name, and 10 of 10 to a writable MariaDB
replica, which had the records and applied the undos to itself. The status stayed healthy.

## Evidence of identity

These were compared by reasoning, against the cases in the columns. Only the last row was built.

| Evidence | Other database | Dump | Copied directory | Live replica | Failover is unattended |
|---|---|---|---|---|---|
| A random id in a table | refused | accepted | accepted | accepted | yes |
| PostgreSQL's system identifier | refused | refused | accepted | accepted | yes; MySQL has no equivalent |
| The running server: its start time, or a file's inode | refused | refused | refused | refused | no, nor a restart |
| A checkpoint that the leader keeps advancing | refused | once it is stale | once it is stale | accepted | yes |
| The server, with takeover by address and checkpoint | refused | refused | refused | refused | yes |

A promoted standby and a fresh copy have the same bytes, so nothing inside them tells them apart. The difference is in the service:
a failover leaves its URL unchanged, and a misconfiguration does not. That made the random id needless, since another database has no checkpoint.

- A checkpoint starts with a log index and is not only a counter. With a counter, an old primary that stored 6 without reporting it would equal its successor's 6.
- A takeover first asks the bound server for a new checkpoint. If it stores one, the claimant is stale for good, so a copy cannot wait for a later outage.
- My first rule refused every server that applies replication. That would have refused each restart of a primary in a ring, and a switchover
  that leaves replication running. The rule now applies only to the first binding.
- The checkpoint has its own table. Phase two share-locks the row of `quorate_resource`, so a paused instance would have blocked an update there each second.
  A second row would have needed no DDL, but breaks every query that expects the documented one row.
- Sending the server with each vote would also catch a branch that commits on an old primary after the takeover. With synchronous replication that commit
  cannot happen, so the check is per connection and costs a write no SQL.

## An exact copy behind the same URL

It takes over if no instance reaches the original for 2 s, because that is what a failover looks like. With one checkpoint a second, "exact" meant
up to a second old, and reading the code gave three ways to lose that second without an error:

| Loss | Fix |
|---|---|
| An order was settled on the original after the copy. Nothing delivers it again, so a commit vanishes or an undone write returns | Every batch stores a checkpoint, which is logged no later than its report. That copy is refused |
| A deletion was in flight when the original stopped. Its second delivery did not report a missing record | Deletions follow their checkpoint. A server without it has not had them, so its delivery is the first |
| The copy has one of a transaction's two records, and the deletion found "a record" | The leader sends the number of records |

| Where a batch stores its checkpoint | Judgement |
|---|---|
| In its transaction | Saves a commit, but an instance that pauses before that commit holds the row and stops all others for 10 s |
| One row per instance, or appended rows | No such wait, but stale rows need a deletion protocol |
| In autocommit mode: before deletions, after undos and confirms | Chosen. One conditional `UPDATE` verifies and stores. It replaces the empty batch each second under load |

Frequent checkpoints overtake the claim of a starting instance, which then looks stale. Tolerating a second of age would have let a restore into the running
server pass. Instead a repeated claim of the bound server needs only the checkpoint that its first attempt lacked.

What remains needs a database that loses commits, and then one more fault. The record counts and "first delivery" are leader state. So a lost commit whose deletion
is still pending goes unreported if its batch also retries a blocked order, or if the leader has changed and the copy has another record of it or an unreported checkpoint.
A lost undo is always parked.

## Applied, or never there

A redelivered undo that finds no record was either applied, with a lost report, or lost by the database. The checkpoint covers only settled orders.

| Option | Why not, or why |
|---|---|
| Park only on a first delivery | A failover breaks the connection, so the delivery that finds the loss is the second |
| Log that the database has the records, then apply | A consensus round more for each undo, with its locks held |
| A receipt row for each batch | A second kind of row, with its own deletion protocol |
| The record becomes a barrier, and the report asks for its deletion | Chosen. It reuses the barrier queue, and needs no new command. It costs each undo or confirm a share of a bulk deletion |

This turned a harmless duplicate into a hazard: an acquire that an old connection delivers late can register a settled branch again, and its second undo would
be parked. A client's later connection therefore supersedes its earlier ones. I found this by reading. With the rule removed, 1,500 simulator seeds still pass,
so only `DatabaseBindingTest` covers it.

A committed branch's record is simply deleted, so its loss is reported only on a first delivery. A batch that fails before any commit now keeps that status, and
the batches that probe a failed database are empty.
