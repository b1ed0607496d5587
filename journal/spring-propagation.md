# Spring: lost contexts and swallowed failures

## Problem

A write that loses its transaction commits by itself, and a swallowed failure commits half a checkout. Both are silent.

| Question | Rejected | Chosen |
|---|---|---|
| How does a participant's failure reach the decision? | Only a response header, which a plain HTTP client ignores | The participant logs the rollback before the response can leave, and sets the header in case the cluster is unreachable. It costs one consensus round per failure |
| Where are exceptions seen? | Only in the filter: `@ExceptionHandler` has mapped them by then, even to 200 | Also in a first `HandlerExceptionResolver` that resolves nothing |
| A call without a response? | Leaving it to the caller: the callee may never have joined | It marks the context rollback-only. Optional calls need `NOT_SUPPORTED` |
| WebClient | Reading the thread-local in the filter. Tried: the second request of a chain starts on a Reactor thread and loses its transaction | A Reactor hook copies the context at subscription |
| Executors | A `TaskDecorator` bean: Spring Boot 3.5 applies one only if it is unique, and to schedulers too | A post-processor that extends each executor's decorator |
| When is a pool wrapped? | At once. Tried: Flyway then finds Quorate's tables in a new schema and refuses it | After the beans that Spring Boot detects as database initializers |
| A data source without a name? | Leaving it unwrapped | The startup fails |

The starter is compiled for Spring Boot 3.5, and the same tests run against that jar on Spring Boot 4.
