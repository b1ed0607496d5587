# Callbacks that keep failing

Status: current.

## Problem

In a trial shop on release 0.3, a capture that the provider always refused was called about once a second, 250 times. No command listed it or could end it, and the status said only that all commands of a batch were blocked.

## Options

These were compared on paper; only the chosen one was built.

| Option | Verdict |
|---|---|
| Park the command in the coordinator, like a conflict | It would appear in the console. But a parked command is no longer retried, so a provider's outage would need an operator. The repeated cancels of a failed try have no command to park. Exception texts can hold customers' data, which the coordinator must not get |
| Back off in the instance's memory | Lost at each restart, multiplied by the number of instances, and invisible to an operator |
| Columns in `quorate_tcc_branch` | Needs an `ALTER TABLE` on a table in use |
| **A table of failures beside it** | Chosen. It is read only for a branch that was claimed before, so a callback that succeeds at once costs nothing more |

A skip goes through the lease and the barrier like a success, so R3, R8 and R10 are unchanged. A failure belongs to one try state: if a paused try returns after its cancel was skipped, the cancel of its result still runs.

The coordinator still redelivers a delayed command about once a second, at two queries each. That keeps the resource's backlog, and so its alert, visible until an operator acts.

`CompensatedAction` is a `TccAction` with an empty confirm. A vote without deferred work would save the claim's commit, but needs a cleanup path in the store and a rule for 0.3 instances.
