# Three limits of the starter

**Found by** a model, reading the code.

**Symptom.** A crash loses after-commit callbacks (K8). A write without a context commits alone with `strict=false` (K11). Uploads are buffered (K37).

**Cause.** A callback is a closure in memory. A thread without a binding looks local. Spring buffers the body for any interceptor.

**Fix.** **None.** K8: a synchronization is an arbitrary object with references into the dead process, so no other can run it; a confirm-only action is the durable form. K11: the write makes the same calls, on the same kind of thread, as a real local write, which must succeed. K37: the interceptor interface takes a `byte[]`, and a `RestClient` fixes its interceptors when it is built. `journal/bugs/spring/spring-K37-buffered-uploads.md` fixes the clients without other interceptors.

**K8, why no order works.** A callback that runs before the decision is durable can run for a rollback. One that runs afterwards leaves an interval in which a crash destroys its only copy.
Another instance would need the closure's state, and `TransactionSynchronization` has no method that exports it. Serializable events could be stored, but that outbox would run some listeners twice.

**K11, failed attempt.** A standalone prototype marked the threads that a transaction starts with an `InheritableThreadLocal`, so that their writes could be refused. A new thread had the mark.
A task of the transaction on an existing pool thread did not, and an unrelated task on a pool thread that the transaction had caused to start did. So it misses the usual case, and refuses real local writes.
Refusing every write without a context is `strict=true`.

**Test.** The two tests of the starter's `KnownIssueTest` are expected to fail. K8's blocks the thread instead of killing the process.

After-commit events are now stored; see [outbox.md](../../decisions/actions/outbox.md).
**K11 is closed.** A write without a declared scope is refused by default; see `journal/decisions/jdbc/scopes.md`.
