# The benchmark reported a service's crash as safety violations

**Found by.** A model that tested the wrapper, by killing the benchmark's service process under load.

**Symptom.** The report had over a thousand violations and did not relate them to the crash. After a restart of the services, no undo record remained and the totals were correct.

**Cause.** The benchmark restarts only the processes that its own faults kill, so it checked databases whose phase two was pending.

**Fix.** The summary's `Cause` line and the report's `inconclusive_safety_reason` name the process and this consequence. All checks still run, count the same violations and fail the run, because a real violation can be among them.

**Test.** `HistoryAnalysisTest#reportNamesAServiceExitBesideItsViolations`. It covers the report only, since a whole run waits 90 s for the stalled drain.

**Cost.** None.
