# Test support and traces

Status: current.

## A cluster for an application's tests

`EmbeddedCluster` needs JDK 25 and an unshaded Netty, and an application may have Java 17 and the SDK. So `quorate-junit` starts one child process, `quorate test-node`, which ends when its input closes. It was ready after
2.2 to 2.3 s in three runs on a busy machine. `quorate dev` starts a supervisor and then its nodes, so it was not used.

Commit failures are injected by a proxy of the client, around a real commit or rollback. A hook in the node would also reach other processes, but would put test code on the production path.

## Phase two in its transaction's trace

On release 0.3, a capture and an event each started an unrelated trace, and an undo had no span. Any instance may run phase two, so the trace context must be stored. Sending it through the coordinator would enlarge every begin and command. So a
sampled branch stores its `traceparent` with its own data, and a branch without a tracer pays one check of an empty list:

| Kind | Where | Beside release 0.3 |
|---|---|---|
| Undo record | A `~trace` mark among the column types | It ignores the mark |
| Action | A second line of the request | Written only at format version 4 |
| Event | The column `trace_parent` | Events need format version 4 |
