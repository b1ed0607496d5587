# Who owns a resource after a forced recovery

Status: current.

## Problem

A forced recovery can make a group forget that it has given a resource away. Five reproductions then showed two lock holders, lost undos or a resource that no command could repair.
The database knew the truth in the epoch of its stored term, but an instance read that only at startup, and the commands believed the first group that called itself the owner.

## Options

| Option | Verdict |
|---|---|
| Compare the term in every local commit | It adds a read to each branch of every checkout, for a state that only a forced recovery creates |
| Every new leader waits for a claim before it grants | It puts a database round trip and a poll into each failover |
| **Only a leader without a checkpoint since its recovery waits, and each claim presents the term** | Chosen (G6). A leader already sent no command before a claim, so the claim is now the one place where server, checkpoint, position and epoch are checked |
| Every command asks all groups | A resource's commands would fail whenever any group is down. They ask all only if the owner is unconfirmed |

The repair needs no new kind of log entry. An outdated copy is frozen into the owner's epoch, which the owner acknowledges without installing it, and a lost epoch is skipped by freezing into a higher one.

## What failed

The first version raised the epoch within one group by installing the resource without pages. That dropped its binding and locks, and its first claim could not be told from that of a replaced database.
The resource now moves to another group and back.

The simulator's combined run later found [three more gaps](../../testing/combined-simulation.md).

## Not done

A volume that is restored without a forced recovery leaves no trace in its log, so its leader grants locks until an instance presents the later epoch.
