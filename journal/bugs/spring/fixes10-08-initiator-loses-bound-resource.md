# An initiator loses its caller's bound resource

**Found** by a model, testing the real system (fixes10/08). A router read its tenant key from `TransactionSynchronizationManager`. Called in a `SUPPORTS` scope, the initiator wrote to the default database.

**Cause.** d2d7fc7e hid all of the caller's resources, to separate the buffers of its synchronizations.

A suspension (`NOT_SUPPORTED`, `REQUIRES_NEW`, a try) had always done the same.

**Fix.** Spring records no owner of a resource, so `SynchronizationBuffers` hides only what can be a buffer. A resource stays bound if it is an immutable value,
if it precedes the outermost scope, or if the scope has no synchronization that could own it. An `independent` transaction applies only the first rule, because Spring
has suspended the synchronizations by then. A `Boolean`, an object without fields and a value that equals its key count as flags of a registration, and are hidden.
`HiddenResources` binds whatever is hidden again while a routing or delegating data source selects its connection, so a router sees a key of any type but a `ResourceHolder`.

**Failed attempts.** Keeping only the keys that precede the scope missed those bound inside it. Hiding only collections passed the tests, but would share a buffer that is a `Map` or
an application's class, which sends the messages of rolled-back transactions (fixes8/01).

**Open.** Code other than a data source does not see a mutable key beside an application's synchronization: a buffer has the same type, time of binding and calls.

**Cost.** A string or a number that serves as a registration flag is now shared, as in Spring's own suspension.

**Test.** `LocalTransactionTest.initiatorKeepsResourceThatIsBoundInTheScopeOfItsCaller`, `suspensionKeepsValuesAndHidesBuffers` and `routerSeesMutableKeyDuringSuspension`;
`suspensionKeepsMutableKeyBesideSynchronization` is expected to fail.

**Closed.** A suspension refuses an undeclared mutable resource; see `journal/decisions/jdbc/scopes.md`.
