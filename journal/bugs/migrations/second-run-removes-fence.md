# A second `quorate migrate` removed the fence of the first

**Found by** a model that tested the real system, with `idle_session_timeout`.

**Cause.** The first command's lock connection was idle during its program, and the server closed it. The second run then took the fence for that of an interrupted run.

**Fix.** The command pings that connection twice a second. If it has lost both the connection and the fence anyway, it fails after the program.
A second run cannot tell a lost connection from a killed command, and must release the database after the latter.

**Test.** `MigrationRaceTest#lockOutlastsTheIdleTimeoutOfItsSession` and `#migrationFailsIfAnotherRunHasRemovedItsFence`.

**Cost.** None for services.
