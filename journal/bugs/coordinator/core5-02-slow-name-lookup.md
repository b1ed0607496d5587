# No client could connect while name lookups were slow

**Found by** a model, testing the real system (core5/02).

**Symptom.** With the first of two name servers down, each lookup took 5 s, and `connect` failed after any timeout.

**Cause.** An attempt ends after 3 s, including its lookup. [`HostResolver`](../../decisions/runtime/host-resolution.md) avoids the JVM's cache, so no later attempt got the answer.
Nodes cache an address for one second, so their links also depended on the name servers.

**Fix.** `HostAddressCache` runs one lookup per host at a time, which outlives the attempt. A connection waits for it for 100 ms, and then uses the host's last address. So does one whose lookup fails.

The clients of a JVM first shared the addresses. A model that read the code noted that a new client could then discover another cluster at the last address of a deleted name, so each client has its own.
`NettyRuntimeTest.newClientDoesNotUseTheLastAddressOfADeletedName` fails with shared addresses.

**Cost.** A thread per lookup. The first connection to each host still waits for its lookup. With slow lookups, a node that has moved is first tried at its old address.

**Test.** `HostAddressCacheTest`, with a mock resolver. Only the tester's script covers the client with a real resolver.
