# Repair, reconnection, upgrades and growth under load

All processes ran on one machine, on virtual cores that nothing else used; the disk and the host were shared. Each row is a single run.

## Reconnection

Three nodes with mutual TLS and fsyncs of 0.3 ms on a RAM disk, and 1,334 clients with three connections each in one process, all with the C1 compiler only. At 100 transactions per second, all nodes are killed and started at once.
A caller repeats its begin for 10 s, which includes the nodes' start.

| Cores | Code | Nodes listen after | Committed | Callers that gave up | Longest begin |
|---|---|---|---|---|---|
| 14 | Without the queue of handshakes | 2.0 s | 1,194 of 1,194 | 0 | 3.1 s |
| 7 | Without it | 4.2 s | 52 of 1,225 in 12 s | 577 | Over 10 s |
| 7 | With it | 3.5 s | 1,163 of 1,163 | 0 | 8.9 s |
| 4 | Without it | 4.5 s | 0 of 1,634 in 16 s | 1,600 | Over 10 s |
| 4 | With it | 5.2 s | 1,521 of 1,527 | 5 | Over 10 s |
