# A retry repeats a called service's inner transaction

**Found** by a model, reading the code, and then reproduced over HTTP and gRPC. A handler's `REQUIRES_NEW` method lost its commit reply, the initiator caught the call's error, and `@Retryable` repeated the rollback. The row was written twice.

**Cause.** [`InnerOutcomes`](inner-unknown-outcome-is-repeated.md) existed only in the initiator's process. The response said only that the call had failed.

**Fix.** An incoming call has an `InnerOutcomes` too, and its response lists the ids in `Quorate-Unknown-Outcomes`. The caller records them like its own, so they pass through intermediate services and enclosing transactions.
The ids, unlike a flag, let a retry go on once the cluster has confirmed the inner rollback. gRPC sends no trailers for a handler that throws, so the starter closes such a call itself, with `UNKNOWN`.

| Rejected | Why |
|---|---|
| A suffix of the receipt | A caller of 0.4 refuses an unknown syntax, and would roll back where the callee has caught the exception |
| Treat every call without a response as an unknown outcome | Each timeout or restart of a participant would end with 504 instead of a retry, although few handlers have an inner transaction |
| Log each inner transaction in the outer one's home group | A wait for each inner transaction, and a new log entry |

**Open.** A lost response reports nothing, and neither does a service without this starter. The initiator then knows as much as after an inner commit that returned normally, which a retry repeats by design. A business key covers both.

**Test.** `CalleeOutcomeTest`. Eight of its cases failed before. `innerCommitIsNotRepeatedAfterLostResponse` is expected to fail.

**Cost.** None without an unknown outcome. After one, a rollback of the initiator gets 504, and a gRPC exception handler does not choose the status.
