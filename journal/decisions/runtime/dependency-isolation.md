# Isolating the client's dependencies

Status: current.

## Problem

Spring Boot 3.5 manages Netty 4.1, and its versions override a library's. With the plain `quorate-jdbc` the starter's tests
fail at connect: `ClassNotFoundException: io.netty.channel.MultiThreadIoEventLoopGroup`. Generated Protocol Buffers code
likewise refuses an older runtime.

## Options

| Option | Result |
|---|---|
| Tell users to override versions | Not built. It changes Netty for their whole application |
| Write the client for both Netty versions | Not built. It leaves Protocol Buffers and Jackson |
| Shade `quorate-client` itself | Not built. The server and the simulator share its protocol classes, whose signatures would change |
| A classifier jar | Not built. It shares the POM, and thus the dependencies |
| **A separate `quorate-sdk` with everything relocated** | Chosen. 16 MB; the other modules are unchanged |

The cost is that the SDK cannot share a class path with the server, so the Spring tests run `quorate dev` as a process.
In return they test the shipped jar with Spring Boot's own Netty.

## What failed

- Shading in the `compile` phase was meant to keep `mvn test` working. It passed under `verify` and failed under `test`,
  where sibling modules are directories. The SDK now copies their classes.
- That worked only with lint on. Without the profile the compiler ran after the jar plugin, and reset the main artifact.
  The SDK has no sources, so its compiler execution is unbound.
