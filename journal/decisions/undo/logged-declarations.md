# One logged set of declarations for each resource

Status: current.

**Problem.** An instance chose its locks and read keys by its own options. With two deployments running, one spent the other's undecided addition to a newly
reservable column. One that newly excluded a table stored the value of an undecided write, which the undo then reverted without a conflict.

**Decision.** The resource group logs opaque text, and changes it only while the resource has no participation (D1 to D4 in docs/internals/protocol.md).
The options below were compared by reasoning, not built or timed.

| Question | Chosen | Rejected |
|---|---|---|
| How a request is tied to a set | The leader sends the set ahead of any reply, and the instance compares it with the statement's after the reply. Acquires also carry the version | A hash in each check: one request carries reads of several sets. No version in acquires: the deferred debits of a column that stops being reservable would all get reservations, and then deadlock on their upgrades |
| The version | The log index | A counter, which restarts when a resource is retired, below the fence in the database. A hash, which hides a change that was reverted |
| The pending change | Leader memory, bound to the proposer's connection | A logged state, which needs an expiry for a dead proposer |
| An acquire without a wait in a pause | Declined after 50 ms | Deferred for the whole pause: its sender holds a pooled connection, so the admitted transactions could starve |
| A change that cannot finish | `wrap` returns, and the instance adds its own checks to the logged set | Failing `wrap`, which could leave no instance to settle a parked undo |
| An old instance restarts | Its set wins, except that versions and modification times stay. New instances still enforce their bounds | Plain adoption, which silently drops the bound and the version that new code relies on. A union over connected instances, which is wrong whenever one reconnects |
| Statements on excluded tables | A 2 s lease that is read from the database, after the statement and before its commit | Only waiting in `wrap`, which does not cover a removed exclusion. A lease from the coordinator: these statements must survive its outage. Acknowledgements, which a dead instance never sends |

**Cost.** A checkout gains no request, round trip or log record; its acquire gains one field. An autocommit write to an excluded table gains an explicit commit.
The lease assumes that the rates of two monotonic clocks differ by less than a quarter.

**The startup scan stays**, but runs only while nothing is logged. Deleting it would lose the guarantee for a restart with other reservable columns before the format
switch. A record that is too large to read now counts as a reservation of every number.

**Not built.** The simulator does not propose declarations. A modification time cannot be removed without declaring another one for its table.
