# How a client finds the leader

Status: current.

## Problem

A crashed leader resets its connections, but a paused or cut-off one is silent, and so is one that is merely slow.
Dropping a slow leader's connection repeats all requests at the worst moment. A begin must succeed within 2 s of any
leader failure, and yet be refused within 1 s in a minority.

## Decisions

- **Probe without abandoning.** After 100 ms of silence the client pings, and after 160 ms more it opens connections to
  the other replicas. The old connection stays until one of them answers as leader of the same or a later term. Meanwhile
  nothing more is written to the suspect, which also bounds the socket's queue.
- **The ping timeout is counted in ticks.** After its own garbage collection pause, a client would otherwise suspect every
  leader at once.
- **A connection proves itself with a ping** before it carries requests. That costs a round trip per connection. In return
  no backlog is sent to a follower, and an acquire that was never sent needs no vote, which bounds the retained votes.
- **Begin does not wait for an election.** It moves to a group whose leader is on another node: under 50 ms after a
  crash and under 320 ms after a pause, in 200 seeded cases. One call cannot both outlast any election and fail within a
  second, so it gives up after 900 ms without a leader, and the 2 s promise is for a caller that repeats it. Moves are at
  least 60 ms apart, so that a minority node does not get a connection storm. Neither figure held with 400 TLS
  clients: see `journal/decisions/runtime/reconnection.md`.
- **A failed acquire waits up to 250 ms for its rollback to be logged.** Otherwise a service that swallows the exception
  and drops the response header could race a commit past the rollback.

## Mistakes

- Discovery had an overall deadline but none per attempt. A seed that lost power after accepting the connection blocked
  all further attempts at it. The simulator found this in about 1 of 250 seeds; the unit tests had only refused connections.
- The witnessed term and index were first kept as two maxima. After a forced recovery the term rises and the index can
  fall, so that pair would have been false evidence that halts a healthy group.
