# A killed PostgreSQL server left a backend, and could not restart

**Found by** a model, in the first CI run with the shipping check.

**Symptom.** The restart failed five times with "pre-existing shared memory block is still in use". One backend, started at the time of the kill, was still running without a parent.

**Cause.** `DatabaseServer.kill` listed the processes and then killed them, and the server forked that backend in between. The product was not involved.

**Fix.** It stops the server's main process before the listing. The check's faults, timing and limits are unchanged.

**Test.** None reproduces the race. `check-shipping` and every test that kills a database use this method.
