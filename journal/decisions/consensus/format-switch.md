# The switch to format version 4

Status: current.

## Problem

Release 0.4 stores data that 0.3 cannot settle or replay, and 400 instances cannot stop together. The upgrade to 0.3 began with "Stop all
services", because `Hello.protocol_version` had to match exactly. Code that writes new data needs one condition under which that is safe.

## Negotiation

A node of 0.3 refuses any `protocol_version` but 3, so that field stays 3. The new `max_format_version` is ignored by 0.3. A node whose
cluster is at version 3 leaves all new fields of its metadata, gossip and replies unset. That matters for gossip: a node answers every directory
that differs from its own.

## What a client may see

| Option | Result |
|---|---|
| The version of the resource's group | Rejected. The home group can still be at 3, so it cannot log a new request, and still serves initiators of 0.3 |
| The minimum over all groups, computed by the client | Rejected. A client connects only to the groups that it uses |
| A second value, set once all groups have logged the switch | Chosen |

The second value is in the nodes' metadata and gossip, not in the logs. Losing it is safe, because clients then see 3. It also solves two other cases
with one rule, that a leader logs the version which its node knows before it serves: a new cluster, and a forced recovery that lost the switch.
A founding version in the node file was rejected, because a replaced node has no founding state, and 0.3 must keep reading the file.

The switch is the first entry of version 4, not a command. So 0.3 refuses it by its existing check. A leader holds client requests between
its append and its apply, so no request is validated under one version and logged under the other.

## A paused instance of 0.3

It can hold a batch whose leader check has passed. If that batch has an unapplied undo, an instance of 0.4 can still add a record of version 4
to that transaction, and the paused one would then undo it by the old rules.

| Option | Result |
|---|---|
| Sample the version before the branch's acquire | Insufficient: an overlapped acquire commits locally before its grant. Every caller would also have to obey it |
| Force a new term, and wait until each database has stored it | Needs a logged version for each resource, which a client does not know when it connects. Alternatively, one idle resource without instances blocks the cluster |
| Wait until the undos and confirms that were pending at the switch are settled | Chosen. It needs no stored state: a new leader waits for a superset. A stale batch is then an ordinary duplicate |

The cost is that a parked conflict, or an unreachable database with pending undos, delays the announcement.

## Evidence

Three nodes with TLS and four groups, founded by 5c106b41, ran on one shared machine with fsync and snapshots every 64 KiB. Processes of both releases each
ran 40 transfers/s between the same two SQLite files, with 10% rollbacks. All nodes went to 0.4, back to 0.3, and to 0.4 again, and then switched.

- 18,612 transactions were reported as committed. No process that was not paused had a failure; the longest transaction took 1,260 ms.
- One process of 0.3 was paused across the switch. Four of its transactions failed, at least one with an unknown outcome. The databases' sums were -18,613 and 18,613.
- The command took 2.2 s including the JVM's start. The longest transaction of the process that ran during it took 119 ms.
- In a second run with a paused process, a transaction of the other process took 6.8 s. It probably waited for a row of a paused transaction, whose timeout was 10 s; that was not traced.

Seeds 1 to 5,000 of the simulator pass, of which 500 add a switch. Each of these mutations fails a test of `FormatSwitchTest` and some of the first 50 such runs:

| Mutation | Failed runs |
|---|---|
| No wait for earlier undos | 8 |
| Existing connections are not refused | 34 |
| No gossip of the versions | 50 |

## Not covered

The simulator's outdated clients are current code with the Hello of 0.3, and it has no nodes of 0.3. A client that has seen version 4 does not refuse a cluster that was
restored to version 3, because it cannot distinguish that from a new node which has yet to receive gossip.
