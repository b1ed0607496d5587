# A call whose body was cut off committed twice

**Found by** a model, testing (clients3/01).

**Symptom.** The connection broke inside the response's body. The caller saw a failure and repeated the call, and both debits committed

**Cause.** A call ended with the response's headers

**Fix.** A read error of the body marks the transaction rollback-only, in all four HTTP clients. A WebClient's timeout only cancels the body, and so does `bodyToMono(Void.class)`. So the filter receives the first MiB before it emits the response, and any earlier cancellation rolls back. That costs a copy, and a rollback if a larger body is abandoned

**Test.** `CallFaultTest`: the fault `TRUNCATE_BODY`, `timeoutInResponseBodyRollsBack` and `truncatedStreamOfJdkClientRollsBack`
