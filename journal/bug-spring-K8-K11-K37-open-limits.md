# Three limits of the starter

**Found by** a model, reading the code.

**Symptom.** A crash loses after-commit callbacks (K8). A write without a context commits alone with `strict=false` (K11). Uploads are buffered (K37).

**Cause.** A callback is a closure in memory. A thread without a binding looks local. Spring buffers the body for any interceptor.

**Fix.** **None.** K8: a synchronization is an arbitrary object with references into the dead process, so no other can run it; a confirm-only action is the durable form. K11: the write makes the same calls, on the same kind of thread, as a real local write, which must succeed. K37: the interceptor interface takes a `byte[]`, and a `RestClient` fixes its interceptors when it is built. A request factory would stream, but lies below the interceptors of the application, which spring/16 forbids; it was not built. `bug-spring-K37-buffered-uploads.md` fixes the calls outside a transaction.

**Test.** The two tests of the starter's `KnownIssueTest` are expected to fail. K8's blocks the thread instead of killing the process.
