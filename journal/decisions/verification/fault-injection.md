# Fault injection without switches in the server

Status: current.

## Problem

`quorate bench` must inject fourteen kinds of fault into real processes, on a laptop and in CI, without root and without
installing anything. A switch in the server would ship test code to production and would test the switch, not the fault.

## Decisions

The test kit has its own main class for a node. It starts the production `QuorateServer` in a `NodeEnvironment` whose
disk and channels it wraps, and only if the workload has such a fault, so a speed run has no wrapper at all. The options
below were compared by reasoning; only the chosen ones were built.

**Network.** iptables and network namespaces need root. A TCP proxy adds two hops to every run, and peers and clients
share one advertised address, so it would have to parse Hello frames through TLS. A channel handler knows the purpose of
its connection. It must not discard bytes: that breaks framing and TLS, which no real partition does. It queues them and
delivers them when the fault ends, which also exposes the receiver to stale messages. One leak remains: when an isolated
node closes a connection after its own timeout, the peer sees the FIN.

**Power loss.** Holding writes in memory until fsync would make a plain SIGKILL lose them too, which is a different fault.
`FaultyDisk` writes through and keeps before images. A write counts as synced only once its fsync has *returned*; otherwise
the window between the write and the fsync call is microseconds and almost nothing is ever lost. Renames and deletions are
not reverted: that would alter change times, and the node would rightly take its directory for a restored copy. The
simulated disk covers those. The process is then stopped with SIGSTOP and killed only just before its restart, so that its
connections stay open and silent.

**Clock step.** libfaketime must be installed, and it intercepts every `clock_gettime`, the monotonic ones on the hot path
included. A C shim needs a compiler at run time. A Java agent needs neither: Java code reads the wall clock through two
native methods, and the class-file API appends an offset at each call site. Every step verifies itself through
`System.currentTimeMillis` and `Instant.now`.

**Overlapping faults.** Applying and undoing each fault separately goes wrong when a pause ends on a process that another
fault has killed. The state of a process is a function of the set of active faults, and each change reconciles it.

**Children that never outlive the parent.** End of input on the control pipe is not enough, because a process that a
`pause` fault has stopped cannot read. The child also sets `PR_SET_PDEATHSIG`. That signal follows the *thread* that
forked, so all children are spawned from one thread that never ends. A test kills the parent of a stopped child.

## What went wrong

- The first run hung. Disabling Jackson's getter detection also hides record components, so every request was `{}`, and
  its failure was returned under id 0, for which nobody waited. The mapper now reads fields.
- A service process that was restarted during a clock step produced 162 false violations of check 3: the history's clock
  calibrates at its first use, which came after the step. The agent now uses it before stepping.
- Healing a network fault raced with an accepted channel that had no event loop yet. Filters now register when Netty adds
  them to a live pipeline.
- A restart is slower than assumed: 2.3 s from the start of the JVM until it listens, on 32 cores at a load average of
  40 to 60, and 4 to 5 s with the clock agent installed. A fault therefore ends when its target is back, not at
  `duration_s`, and drains count from then.
