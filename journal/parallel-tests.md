# Parallel tests

Continuous integration took 21.5 minutes on 32 processors, one module and one test JVM at a time.

| Option | Measured on 8 busy processors | Decision |
|---|---|---|
| Several JVMs for `quorate-jdbc` | Its classes sum to 474 s, and took 179 s in 3 JVMs. Each JVM has its own database servers | One JVM per 8 processors |
| Parallel modules | The SDK, Spring and example modules take 170 s, and need not wait for the test kit or the CLI | One thread per 8 processors |
| Parallel benchmarks in `quorate-cli` | Not run. Each picks about ten of 6,384 ports seconds before it binds them, and leaves them free while a process is killed; the estimate is a collision in a few percent of the builds | Rejected |
