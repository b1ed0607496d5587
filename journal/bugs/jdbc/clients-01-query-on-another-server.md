# Queries returned undone writes from a standby or a former primary

**Found by** a model that tested the real system (clients/01 and clients/02).

**Symptom.** With a MySQL URL of two hosts, or a pooled connection that outlived a switchover, queries returned undone prices, and global transactions stored them.

**Cause.** Only writes identified their server. A query was validated as if it came from the bound one.

**Fix.** `BoundSessions` checks every connection that the application borrows. It evicts one to a former server, and refuses a server that is not the bound one, unless that is a primary with every known checkpoint. That exception keeps queries working if the database restarts during an outage of the coordinator. A connection that the application keeps pinned is not checked again for queries.

**A proxy that changes the server.** Once a write or phase two finds another server behind an open connection, the guard forgets every connection that a proxy can move, and identifies it at its next borrow (`DatabaseMoveTest#queriesFailOnceAnotherConnectionHasSeenAPoolerChangeTheServer`).
Phase two looks once a second. Closing that second, or covering a proxy that routes only queries elsewhere, needs the server's identity in each query's own result. A query before or after it can reach another server, and would cost every pooler a round trip.

**Test.** `StandbyTest.queryIsRefusedOnANewConnectionToTheStandby` and `connectionsToTheFormerPrimaryAreEvictedAfterASwitchover`.

**Cost.** Two queries for each new physical connection, which its first write ran before. If MySQL's driver can reconnect, each borrow compares its session id, without a round trip.
