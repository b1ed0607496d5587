# A client stayed with a replaced, congested leader

**Problem.** `GrayFailureTest` failed at a quarter of the bandwidth: a begin took 2,153 ms, although the node had lost its groups 1.6 s into the fault.
A client leaves a leader that is silent, redirects it, or is superseded on a standby connection. The congested node kept delivering old replies, its redirect waited behind
them, and a connection opens its standbys only after 7.5 to 15 s. So a young connection stayed until the node's queue had drained.

**Fix.** A connection whose oldest unanswered frame is over a second old opens and pings its standbys at once. It keeps the leader until one of them answers in a later term,
so a leader that is merely slow loses nothing. Requests that wait for a lock do not count.

| Seed 1, a quarter of the bandwidth | Longest begin (ms) | Longest checkout (ms) |
|---|---|---|
| Before | 2,153 | 3,375 |
| After | 1,135 | 1,667 |

Seeds 2 and 3 then have a longest begin of 1,053 and 1,098 ms. A threshold below a second was not tried: it would add TLS handshakes during an ordinary overload.
