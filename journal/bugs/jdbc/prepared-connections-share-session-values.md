# A request's open connections shared their settings and user variables

**Found by** a model, testing release 0.4.

**Symptom.** One connection set a tenant or a role, and another open one of the request then ran with it.

**Cause.** All connections of a branch use one session.

**Fix.** The branch copies a value before a statement changes it, and swaps the copies when another connection takes the session. Making the others wait, as the SDK does, would refuse each `REQUIRES_NEW` method in a service that sets a tenant on every connection.

**Tests.** `SessionConformanceTest#openConnectionsHaveTheirOwnSessionValues` and `HiddenEffectTest#openConnectionsDoNotShareVariablesOfIntoClause`.

**Cost.** One round trip for a connection's first change of each name, and two for each name at a switch. A switch also ends the check of earlier reads for lost updates.

**Open.** The scanner does not name a value that a routine sets, a computed name, a variable whose name has a dot, or MySQL's roles and system variables. No fix was attempted for those; `HiddenEffectTest#openConnectionsDoNotShareSystemVariablesOrComputedSettings` is expected to fail.
