# Alerts and the systemd unit on a running cluster

The alert rules, the dashboard and the unit had only been compared with the metric names. The trial ran three nodes from the
release archive with TLS, Prometheus 2.42 with a monitor certificate, and 60 to 100 transactions per second.

## When is a group without a leader?

| Expression | Two of three nodes killed | All nodes down | One healthy leader is not scraped |
|---|---|---|---|
| No replica has the role `leader` (first version) | Fires | **Resolves**: no series remains, and only the `NodeDown` warnings fire | **Fires** for its 4 groups |
| A group of the last day in which no replica knows a leader (chosen) | Fires | Fires | Quiet |

Both versions ran side by side. The cost is a range query over one day, and an alert for a day after a cluster is retired
while its rules stay loaded.

`PhaseTwoStalled`, `ConflictParked`, `NodeDown`, `FrequentElections` and `TransactionsTimingOut` fired on real faults, and so did
`BacklogHigh` with its threshold lowered to 1,000. The others fired only on synthetic series in `promtool test rules`.

Every query of the dashboard returned series, and the commit rate agreed with the load generator's. Grafana is in neither
Debian 12 nor the conda-forge mirror that was available, so the dashboard has not been rendered.

## The unit

`systemd-analyze verify` passes. The machine does not run systemd, so `ExecStart` ran as the user `quorate` in a mount
namespace with a read-only root, a private `/tmp`, empty home directories and no new privileges. Both native libraries
loaded. On SIGTERM under load the node handed over 4 groups and exited within 0.2 s. With `noexec` on `/tmp` it falls back to the
JDK's sockets and TLS; `io.netty.native.workdir` avoids that.
