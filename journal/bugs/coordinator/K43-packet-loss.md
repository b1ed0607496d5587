# Packet loss during a failover exceeded the begin bound

**Found by** a model that tested the real system (K43).

**Setup.** Three TLS nodes on four cores, and `ManyClients` with 100 clients at 1,000/s on two, at load averages of 65 to 85. nftables dropped 5% of the loopback packets, and cut off a random node
every 3 to 5 s. Each row is one run of 113,000 begins with the same faults. Loss without splits delayed no begin by over 0.9 s.

| TCP | Begins over 1 s | Over 2 s | Worst (s) |
|---|---|---|---|
| Defaults | 775 | 5 | 2.1 |
| `tcp_thin_linear_timeouts` | 683 | 4 | 2.2 |
| `tcp_rto_min_us` = 20 ms for the namespace | 8 | 0 | 1.2 |
| **`TCP_RTO_MIN_US` = 20 ms on each socket** | 58 | 0 | 1.6 |

**Cause.** Not the backoff, as had been guessed. A failover is a chain of exchanges, and each lost packet adds 200 ms.

**Fix.** `TcpOptions`. It costs earlier acknowledgements, and spurious retransmissions to a peer that delays them. Kernels before 6.15 lack the option, and there the bug stays.
No bound is certain: with a positive probability, every packet of two seconds is lost.

**Test.** `RetransmissionTimeoutTest` reads the timeout of both ends. It injects no loss, and is skipped on an older kernel.
