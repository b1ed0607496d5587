# Inspecting the stack for a future's stages

Status: current.

## Problem

A write or call must not use the transaction of a thread that runs another request's callback (`bug-spring-02`, `bug-core6-01`, `bug-fixes24-03`).
Only the stack shows such a callback. Each binding, branch, call and write therefore walked the whole stack, typically 114 frames.
With async-profiler that was 5.2 of the 23.2 ms that the Spring checkout's services took at 80 checkouts/s, and 9% of the services of `checkout.toml` with SQLite.

## Roofline

One walk in a warm loop, JDK 25, in µs of CPU. Under load the caches are cold, and a walk costs several times as much.

| Walk | 10 frames | 110 frames |
|---|---|---|
| With methods, as before | 4.7 | 25.2 |
| Classes only (`DROP_METHOD_INFO`, Java 22) | 2.3 | 10.3 |
| Classes only, with `SHOW_REFLECT_FRAMES` and an estimated depth | 2.0 | 6.4 |
| `new Throwable()`, whose frames cannot be read at that price | 1.2 | 2.4 |

One walk per write and call is the floor: application code can complete a future between any two writes, and nothing but the stack records that.

## Decision

| Change | Effect |
|---|---|
| A walk reads classes, and is repeated with methods only if it finds a class that can run stages | The same result at a quarter of the cost. Java 17 and 21 lack the option, and gain only the rest |
| `callBound` and `callLocal` run their action under an anchor frame | The binding needs no walk, and each later walk ends at the anchor. The servlet filter, the initiator and `@LocalWrites` use them |
| The first write of a branch is verified only by `openBranch` | One walk less per branch |

A Spring checkout now walks once for its begin, and once per write and call, over the frames inside the filter or the annotated method. No detection is lost.
The gain in the Spring checkout was not measured by itself. With SQLite the walks fell from 9% to 1.5% of the services' CPU.

## Rejected

| Option | Reason |
|---|---|
| Repeating the check per write only on a `ForkJoinWorkerThread`; 0.91 of the services' CPU in a trial | A stage could write in the open branch of any other thread. `stageDoesNotWriteInTheOpenBranchOfTheCompletingThread` now covers that |
| Assuming that the servlet filter runs in no stage | A `MockMvc` request or a direct executor can run in one, and would be refused |
| Ending the walk at the class that opened the scope | A callback of that same class would end it too early |
| Instrumenting `CompletableFuture` | It needs an agent |

`journal/measurements/service-cpu.md` has two later changes: a write walks from its JDBC call, and each call site has its own estimated depth.

## Caching the callers of a participant's method

A walk costs about 35 µs under load, eight times its cost in a warm loop, because each frame's metadata misses the processor's caches. So the cost follows the number of frames, about 890 in a checkout.
`callWithCachedInspection` puts a frame around a participant's `@GlobalTransactional` method. The first walk that passes it and finds no class that can run stages marks it, and later walks end there.
That saves the 32 frames of Spring MVC in four of the 14 walks, or 13% of the frames. Its gain in CPU was not measured by itself.
