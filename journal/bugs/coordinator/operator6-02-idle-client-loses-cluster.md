# An idle client lost a cluster whose nodes were all replaced

**Found by** a model, testing the real system (operator6/02).

**Symptom.** A service without a database began nothing during three replacements, and then tried only the removed nodes.

**Cause.** A client learned addresses only from connections, and opened those only for requests.

**Fix.** Without a connection, `TopologyRefresher` asks one known node every 10 s, and the next one a second after a failure.

**Cost.** One handshake per idle client in that time. A client that is paused or cut off during all replacements still needs a restart, or a seed name that follows the nodes.

**Tests.** `RoutingTest.idleClientFollowsTheReplacementOfAllNodes`; `idleClientIgnoresTheTopologyOfAnotherCluster` guards the fix.
