# Nodes that restart under new addresses

Status: current.

A review restarted two nodes under new addresses, and the outage took 29 s instead of 3. The JVM caches an address for 30 s and a failed
lookup for 10 s. A node owns its JVM, so `quorate` lowers both to 1 s. A client does not.

| Option for the client | Verdict |
|---|---|
| Set the security property | Changes the whole service, and has no effect after its first lookup |
| Nodes announce resolved addresses | Wrong behind NAT or split DNS, and useless if all nodes moved |
| Only Netty's DNS resolver | Another dependency, and it ignores `nsswitch.conf`, `jdk.net.hosts.file` and resolver providers, so a name that works for the rest of the service might not work for us |
| The JVM's resolver, with the name's case varied each second | Used until release 0.3 |
| **Netty's DNS resolver without a cache, and then the JVM's for a name that it does not find** | Chosen |

A lookup creates its own resolver, so it reads the hosts file again and ignores a record's time to live. Only connections cause lookups. `jdk.net.hosts.file` still replaces both sources.
`HostResolverTest` runs a name server, and replaces the tests of the spellings with a stricter one: the very next lookup returns the new address, also for a short name.

## The varied case

That relied on the JDK's cache distinguishing case, which is not specified. A name of n
letters has 2^n spellings, so a name with fewer than five letters [is looked up less often](../../bugs/reads/K64-short-host-name.md).

We assumed that every resolver ignores case. The first test used `jdk.net.hosts.file` and failed: that resolver compares with
`String.contains` first. So a failed lookup is repeated with the configured spelling, which is then cached as before.
