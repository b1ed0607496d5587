# Which wrong results no system can prevent

A triage argued that ten known wrong results are unavoidable, or equal those of the bare database. Another model then tried to refute each argument.
Those that held are now assumptions in `docs/concepts/guarantees.md`. Each expected failure became a passing test of what does happen, with the same steps.

| Case | Argument | Attempted refutation | Result |
|---|---|---|---|
| A restored majority | Its disks equal those after a power loss, where an undecided transaction must roll back | Store each decision in a participant's database before the reply | That is one more replica, which can be restored too, and an unreachable database would block decisions. Holds |
| Two forced recoveries | Each survivor has the input of a single recovery, and must serve | Require a majority's consent | Then it is no recovery from a lost majority. Holds |
| A wrong clock | Two isolated recoveries share nothing but clocks | Read the terms of the databases | The command cannot know all of them, and the result is a refusal, not a loss. Holds |
| An old majority | It has the input of a group that lost one node | It shares databases with the recovered group, which store the higher term | That helps only after the recovered group has reached that database. Holds before then. Afterwards it failed, and is [fixed](testing-migrations.md) |
| A restore into a running server | A restored table equals a rebuilt one | Rebuilds now use `quorate migrate`, so a stored table id could refuse the others | A data-only restore keeps the id. Holds; the write guard rejects it from another account |
| An unknown standby | The primary has no trace of it | Refuse the promoted server | The checkpoint does that already, but the commits are gone. Holds |
| An own rolled-back value | Memory has no provenance | Refuse the connection's next write | Another connection saves it, and recording a failure would be refused. Holds |
| A lost update | READ COMMITTED permits it | Run the same interleaving on the bare server | `ReplayedOverwriteTest` now does; the rows are equal on all three servers. Holds |
| A lost closure | It dies with its process | Refuse it | Done: it must be declared best-effort |
| A replaced function | No client can lock a function | An event trigger could take an advisory lock that each branch shares | So that half is wrong for a superuser. But the statement fails, and a bare rollback keeps `nextval` too. Holds on that ground |
| An unfinished revocation | A node that no message reaches cannot learn it | Let certificates expire quickly | That only bounds the time. The command reports the failure. Holds |
