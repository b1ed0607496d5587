# A gateway without state

Status: current.

## Problem

A native client for another language would repeat about 7,600 lines for leader tracking, batching, admission, receipts and fencing. A sidecar can wrap the Java client instead, but its restart must lose nothing.
The Java client keeps three things for a transaction: the initiator's token, the sum of the receipts, and a rollback-only flag.

## Options

| Option | Verdict |
|---|---|
| The gateway keeps a handle for each transaction | Rejected. A restart would roll back every open transaction, and a lost flag could commit half of one |
| A try in two requests, around the service's own code | Rejected. The gateway would hold an open branch between them |
| **The service keeps the header and its calls' receipts. Each try is a call, with its own header and receipt** | Chosen. The existing rule then covers a lost, repeated or omitted request to the gateway: the home group counts the branches |
| gRPC | Rejected. JSON needs no generated code, and works with `curl` |

The begin returns the initiator's token, so that a restarted gateway can commit. It is random for each transaction.

The gateway acknowledges an outcome when it learns it, and its response can still be lost. So a service can query a lost outcome only during the retention period, an hour by default. Without the acknowledgements,
its transactions would displace other clients' entries from the 65,536 outcomes that a group keeps without a time limit.

## The TypeScript client

It computes its receipt itself, because a response's `end` cannot wait for a request. Computing it when the headers are written was not enough: a handler that streams could make a later try, which the receipt would not count.
So the response is held until its end. Express reports an exception as a status, so a 4xx after a try counts as a failure, unlike in Spring.

## Latency

`/v1/receipt` does not reach the cluster, so its time is what the gateway adds. From Node.js over loopback, one request every 4 ms after 9,600 for warm-up, its p50 was 0.95, 0.74 and 0.82 ms in three series of 500, on a busy machine.
On an idle one it was 0.59, 0.56 and 0.45 ms, and a begin through the gateway took 1.3 to 1.5 ms. That includes Node's own HTTP client, and the median misses the target of 0.5 ms.

The suspect was the JDK's server, which hands each request to another thread and back. Replacing it with Netty showed no gain in whole runs, which vary by more than that.
One process then sent requests to each combination in turn, on a busy machine:

| Client | Server | p50 (ms) |
|---|---|---|
| `node:http` | The JDK's | 0.93 |
| `node:http` | Netty, without a thread per request | 0.79 |
| The client's own HTTP on `node:net` | Netty | 0.42 |
| A bare socket | The JDK's | 0.42 |
| A bare socket | Netty | 0.33 |
| A bare socket | An echo server, as the floor | 0.21 |

So Node's client was the larger part. Reading its response without an async iterator had saved only 0.03 ms. The client now writes the request itself, and accepts only responses with a `Content-Length`, as the gateway sends them.
Begin, join, commit, rollback and outcome need no thread of their own; tries and prepared branches use a virtual one. `scripts/bench-gateway` repeats the measurement.
Its three series on 10 cores of a busy host then had 0.65, 0.55 and 0.44 ms, so the target is not shown there. The former code had 0.66 to 0.96 ms in six such series.
