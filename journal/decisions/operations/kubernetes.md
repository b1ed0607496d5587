# Kubernetes

Status: current.

## Problem

Release 0.3 had no container definition or chart. The hard part is formatting: a founding node must be formatted once, and a node that has lost its volume must never be, because it could then vote twice in one term.

## Options

These were compared on paper.

| Option | Verdict |
|---|---|
| The entry point formats an empty volume | Unsafe after a lost volume |
| The same behind a `bootstrap` value | Unsafe for as long as someone forgets to turn it off |
| Pods that only format, then an upgrade to pods that serve | The rolling update waits for the first pod's readiness, which needs a majority of updated pods |
| Pre-install hooks for the claims | Helm's default policy deletes a hook's object before it creates it again, and so the data at a second installation |
| **Jobs in a first revision without a StatefulSet** | Chosen. No node runs until the flag is off, and each job also puts its volume in the right zone, which one StatefulSet cannot do |

## Result

In one run of `scripts/check-kubernetes` on a busy machine, the cluster was healthy 5 s after its names resolved, 8 s after a restart under a new address, 11 s after all nodes had exchanged addresses, and 7 s after the loss of a volume.
Those times include the JVMs' starts. No pod could run there.
