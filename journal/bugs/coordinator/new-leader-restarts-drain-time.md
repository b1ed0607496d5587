# A new leader started the two minutes of a drain again

**Found by** a model, in [a full-size run](../../measurements/failures-at-full-size-0.5.md) of `database_outage.toml` whose drain took 205 s instead of at most 180.

**Cause.** It is inferred from that run's rates. `DrainController` limits new branches only as far as needed to finish within 120 s, and its deadline is not logged.
After a transfer of leadership, the remaining 680,000 branches got another 120 s. So no branch was limited, and phase two lost its priority.

**Fix.** A limit that starts within 30 s of an election has 30 s as its target. Logging the deadline would be exact, but would change the replicated state for a matter of pacing.

**Test.** `DrainControllerTest`, in which such a drain falls from 116 s to under 45 s. The fix has not run at full size.

**Cost.** After an election, a database with a large backlog can admit fewer new transactions, down to the existing minimum of one for every six that phase two finishes.
