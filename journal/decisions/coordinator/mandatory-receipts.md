# Every call has a receipt

Status: current.

**Problem.** Release 0.3 permitted calls without a receipt. A dropped one committed. A repeated one was found through 22 random bits in its branch ids, so one in four million committed twice.
A participant accepted any path that was a suffix of the original, and a client that followed a proxy's redirect sent the transaction header to its target.

**Receipts.** Removing `getHeaderValue()` was insufficient: the test kit and the simulator built contexts from the id and the signature, and nothing counted their branches. Now every context but the initiator's
sets the receipted bit, and every commit request has a count, even 0. That adds no request or log entry, and two small fields to a commit without calls. The client has no marker branches or execution lists, and a
failed vote no longer waits for the logged rollback.

**Release 0.3.** `LegacyCallIds` keeps the former checks unchanged, because they decide logged commits, and runs them only if a member has such an id. The header and the receipt keep their syntax.

| A call without a receipt from 0.3 | Verdict |
|---|---|
| Join it, with tagged ids and markers | It keeps the code and both wrong results |
| Join it as a counted branch | The commit fails later, with a mismatch that names no cause |
| Refuse the header, and any receipt that lists such calls | Chosen. Both errors name `beginCall()` |

The commit request still sets `lists_executions`. Its empty list refuses the markers of a repeated 0.3 callee whose first receipt was lost. A later extension of the receipt must not begin with `-`
and up to 11 hexadecimal digits, which is that list's syntax, and must wait until no caller has release 0.3.

**Redirects.**

| Option | Verdict |
|---|---|
| Refuse every transport that follows redirects | The defaults of `RestTemplate`, Feign and Spring Boot's builders follow them, so nearly every service would fail |
| Turn them off for the whole client | Calls to external hosts would change |
| Put the credential into a cookie, which the JDK's client drops for another host | Release 0.3 reads only the header, and transports differ |
| Turn them off for each participant request, and refuse unknown request classes | Chosen. It needs private fields of Spring's requests; a missing field fails the call before it is sent |

The first version replaced the factory in Spring's intercepting request. Spring 7 has that field too, but copies it before the interceptors run, so the header still leaked there. `RedirectTest` showed that
under Spring Boot 4. The factory is now replaced in the execution, and an unknown execution is refused.

The JDK's policy is fixed in the client, so participant calls use a cached copy. `HttpClient` has no getter for `localAddress`, which the copy loses.

**Tests.** `RedirectTest`, `CallFaultTest`, `RepeatedCallTest`, `ReceiptTest`, `TransactionContextTest`. Apache's client, Jetty and OkHttp are not in the build, because Spring would select them for all other tests.
A standalone trial covered them on Spring 6.2 and 7.1, except Jetty's `WebClient` connector on 6.2, whose artifact was unavailable. None followed a participant's redirect; release 0.3 on Spring 7.1 leaked the header through each.

**Mixed releases.** One service of each release called the other with the client library, up to three hops deep, with 8 threads each for 50 s. Meanwhile each of three nodes was killed as 0.3 and restarted as 0.4, at format version 3.
All 4,507 transactions with normal calls committed. All 8,209 with a repeated or dropped call, or one without a receipt, rolled back.
