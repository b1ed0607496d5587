# A short host name resolved to a stale address

**Found by** a model that read the code (K64).

**Symptom.** After its node had moved, a name of under five letters kept its old address for up to 30 s.

**Cause.** `HostResolver` [avoids the JVM's cache](../../decisions/runtime/host-resolution.md) with another spelling each second. A name of n letters used up its 2^n spellings in 2^n seconds, and then got only cached answers.

**Fix.** The spellings are spread over 32 s. With continuous retries, a name of four, three, two or one letters is looked up every 2, 4, 8 or 16 s. The cost is that its first retries no longer get a new answer each second.

**A flaw of that fix,** which a model found on the real system (fixes11/02): `n1` stayed stale for 25 s. The intervals followed the clock, so a spelling that was first used late was still cached at its next interval.
The test began at phase 0, the only one without that. An interval now starts at the first use of its spelling, and the test covers all 32 phases.

**What stays.** The cache answers each spelling for 30 s, so 2^n spellings allow no more lookups than that. A trailing dot would change the search domains, and the other ways around the cache were rejected before.
In the source of JDK 25's `InetAddress`, only `getLocalHost` bypasses the cache, and a name with a NUL character, which the C library would ignore, is refused.

**Tests.** `HostResolverTest.addressOfAShortNameIsRefreshedAtEvenIntervals`; `addressOfANameWithTwoLetters*` is expected to fail.

**Closed in release 0.4.** [A resolver without a cache](../../decisions/runtime/host-resolution.md) replaces the spellings and these tests.
