# Clocking request frames by replies

Status: partly superseded by [One batch level for every wait](batch-level.md).

The limit below now applies at the full [batch level](batch-level.md).

**Problem.** Frames three round trips apart ([batching-rule.md](batching-rule.md)) were wrong in both directions. Distance says nothing about what a packet costs,
so an idle 5 ms network paid 7.5 ms per frame. And the interval had a cap, so a saturated network collapsed ([checkout-accounting.md](../../measurements/checkout-accounting.md)).

Figures are p50 in ms of 3 s phases within single runs: 1 ms link, TLS, fsync, 32 cores. Rows of one table compare, and tables do not.

## Timers against one frame in flight

| Four link threads | SQLite, 10,000/s | `memory`, 40,000/s |
|---|---|---|
| Three round trips apart | 142 | 697 |
| The same, with shared peer connections and late vote replies | 183 | 264 |
| No wait | 289 | 3,375 |
| 5 ms apart | 114 | 112 to 337 |
| **One unanswered frame, as in Nagle's algorithm** | **80** | **90** |

Every timer is unstable near the link's capacity, so its figures are mostly the queue that the previous phase left. One frame in flight slows down with the queue, alternates strictly, and
sends the votes of granted branches after 0.1 to 0.5 ms instead of 2.5 to 3.6. But it adds half a response time to each request of a busy connection, also where packets are free.

## Waiting in proportion to the queueing delay

Minimizing half an interval plus a queueing delay that grows with the frame rate gives an interval of at least twice that delay. The client measures it as the response time above the shortest.

| Six link threads, two loops per node | SQLite, 10,000/s | `memory`, 40,000/s |
|---|---|---|
| The reply, or twice the delay | 57 | 76 |
| The reply, or once the delay | 56 | 72 |
| The same with turns 0.3 ms apart | 50 | |
| No wait, with those turns | 49 | |

**A timer between the extremes was the worst of both.** Votes waited 2 to 3 ms for it, each commit waited for its last vote, and the begins of its frame waited for that commit.
At 10,000/s the best wait is none, and at 40,000/s a whole response time, at almost the same queueing delay.

## The rule

A frame leaves with the last reply that is due within a limit, or at once. The limit is twice the queueing delay times the requests per frame, so a sparse connection hardly waits and a
dense one ends at one frame in flight. The factor comes from the calculation above, and the smoothing gain is TCP's.

| Factor | SQLite, 10,000/s: p50, p99 | `memory`, 40,000/s: p50, p99; client segments/s | Separate machines, 40,000/s: p50, p99 |
|---|---|---|---|
| 0 | 54, 236 | | 256 to 299 (an earlier run, against 178 to 188) |
| 0.2 | | | 171, 260 |
| 0.3 | | | 152, 226 |
| 0.5 | 56, 213 | 64, 107; 365,000 | |
| 1 | 50, 78 | 64, 110; 259,000 | 134, 194 |
| 3 | | 61 to 65, 96; 160,000 | |

In a later run the factors 1 and **2** gave 53, 94 and 52, 79 with SQLite, and 54, 87 and 53, 83 with `memory`, at 304,000 and 236,000 segments/s.

My first version released the frame at *every* reply. A unit test showed that a stream of single-request frames then clocks itself for ever: 90 frames where I expected 10.

**A lock wait looked like congestion.** I found by reading that a waiter's unanswered frame could hold back the holder's commit on the same connection, which lengthens the
wait and so the limit. The leader now lists the requests that wait, and the client neither times nor awaits them.

`max_batch_delay_us` is 20 ms. On slower separate machines response times passed that, and votes waited 3 to 6 ms again. With 50 ms for requests and replies, adjacent
phases had a p50 of 154, 198, 178 and 176 ms against 181, 193, 194 and 208. But the simulator then failed `OverloadKeepsGoodput`. With saturated instances, 12 seeds committed 5,700 to 8,000 transactions of a
possible 10,000, against 7,900 to 8,900. So it stays.

A commit that awaits a vote no longer holds the other replies of its frame. That took about 2 ms off a begin on separate machines, and nothing on the link. Without any holding of replies
the p50 there was 193 and 206 ms against 178 and 188. Allowing 32 deliveries in flight between groups instead of 8 gained about 1 ms per acquire.

## Segments that carried nothing

| Change | Effect |
|---|---|
| Two nodes share the connection that the lower id opened | Peer segments at 10,000/s: 31,000/s to 20,000/s |
| A ping's answer rides on the next message, with the time for which it was held | 100 writes and wake-ups fewer per second and connection |
| A vote is answered in the next frame, or by the reply to a ping; its 25 ms timer is gone | Client segments at 1,000/s with `memory`: 39,000/s to 29,000/s, together with one frame in flight |

Turns without a pause saturate the link with peer segments (108,000/s, p50 172 against 80) unless a node has one loop (18,000/s, 60 against 64). One loop cannot carry
40,000/s on an 8-core machine: 460 ms against 170.

I also made a reply cancel the frame's timer, and the clients of one loop tick together, and expected a third fewer wake-ups to show. The services' CPU stayed at 8 cores
and the p50 within the noise. Both are kept, because they only remove work.

## Checks

Each of 16 mutations fails `FramePacingTest`, `BatchingTest` or `SilentConnectionTest`. One survived at first, and got `requestDoesNotWaitForADistantReply`.

| Rule | Mutations |
|---|---|
| Pacing | Count distance as queueing; ignore the frame's size; ignore `max_batch_delay_us`; never wait; wait for any reply |
| Replies | A commit that awaits a vote holds its frame; a vote's reply gets a frame; a closing client does not ping |
| [Urgent transactions](../coordinator/urgent-transactions.md) | The client ignores the list; it lacks the next holder; it never expires |
| Waits | A lock wait is not reported; nor is a check's; the client ignores the report |
| Peer connections | None is shared; a silent one is kept |
