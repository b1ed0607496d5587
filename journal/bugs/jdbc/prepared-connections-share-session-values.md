# A request's open connections shared their settings and user variables

**Found by** a model, testing release 0.4.

**Symptom.** One connection set a tenant or a role, and another open one of the request then ran with it.

**Cause.** All connections of a branch use one session.

**Fix.** The branch copies a value before a statement changes it, and swaps the copies when another connection takes the session. Making the others wait, as the SDK does, would refuse each `REQUIRES_NEW` method in a service that sets a tenant on every connection.

**Tests.** `SessionConformanceTest#openConnectionsHaveTheirOwnSessionValues` and `HiddenEffectTest#openConnectionsDoNotShareVariablesOfIntoClause`.

**Cost.** One round trip for a connection's first change of each name, and two for each name at a switch. A switch also ends the check of earlier reads for lost updates.

A later fix added names with dots and ten common system variables of MySQL, with the test `openConnectionsDoNotShareCommonSystemVariablesOrNamesWithDots`. They are a fixed list, because a copy does not restore every variable: `timestamp` would freeze the clock, and `transaction_isolation` belongs to the branch.

**Open.** The scanner does not name a value that a routine sets or a computed name, and PostgreSQL cannot list custom settings. No fix was attempted for MySQL's roles, `USE` and other system variables. `HiddenEffectTest#openConnectionsDoNotShareSystemVariablesOrComputedSettings` is expected to fail.
