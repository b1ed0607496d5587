# Parallel tests

Status: current.

Continuous integration took 21.5 minutes on 32 processors, one module and one test JVM at a time.

| Option | Measured on 8 busy processors | Decision |
|---|---|---|
| Several JVMs for `quorate-jdbc` | Its classes sum to 474 s, and took 179 s in 3 JVMs. Each JVM has its own database servers | One JVM per 8 processors |
| Parallel modules | The SDK, Spring and example modules take 170 s, and need not wait for the test kit or the CLI | One thread per 8 processors |
| Two JVMs for `quorate-cli` | 525 s in one JVM. In two, `BenchCommandTest` (319 s) bounds it, and the other classes take 253 s | One JVM per 16 processors |

The last option was first rejected: a benchmark picks its ports seconds before it binds them, and leaves them free while a
process is killed, so two would collide in an estimated few percent of the builds. `Ports` now holds the UDP port of the same
number as a reservation between processes, and the three allocators have disjoint ranges.
