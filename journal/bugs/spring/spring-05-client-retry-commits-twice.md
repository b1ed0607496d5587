# A repeated call commits twice

**Found** by a model, testing the real system (spring/05). After a lost response, HttpClient 5 or a retry filter repeated the request, and two debits committed.

**Cause.** The starter's interceptor saw only the last attempt.

**Fix.** Rule R13. Each call has a random id. Its response has a receipt with that id and the number of prepared branches in the callee and its own calls.
Those branches have the lowest bit of their id set. The commit request has the sum, and the home group rolls back unless its members match. Every receipted branch is a
member, so equal counts mean equal sets.

It costs one field in the request, the log and the snapshot, and no round trip. An idempotent retry whose first attempt wrote rolls back. So does a
response from a cache, or from a callee that returns no receipt.

| Rejected, without a run | Why |
|---|---|
| Deduplicate in the participant | The retry can reach another instance |
| Count all members | One manual `getHeaderValue` would make the total unknown, and disable the check for every call |
| Count branches that sent an acquire | The client cannot know whether a declined acquire made it a member |

**Left open.** Below a manual `getHeaderValue`, no receipt reaches the initiator, so repetitions are undetected. A `GET` that a proxy redirects to another
page of a participant looks like a moved resource, and commits; a `POST` that becomes a `GET` rolls back. See bug-calls-repeated-plain-header.md and bug-calls-redirected-get.md.

**Test.** `CallFaultTest`, ten clients by seven proxy faults, on Spring Boot 3.5 and 4; `ReceiptTest` for a failover.
