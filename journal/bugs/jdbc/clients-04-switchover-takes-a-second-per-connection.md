# After a switchover, writes failed for one second per pooled connection

**Found by** a model that tested the real system (clients/04).

**Symptom.** A pool of 40 connections needed 38 s to leave a read-only former primary.

**Cause.** Only phase two closed such a connection, one for each retry.

**Fix.** A batch that meets a read-only server sweeps up to 64 connections at once, and the application evicts those that were identified earlier. The sweep runs for the 1st, 2nd, 4th, 8th such batch and so on, because a primary may stay read-only. The script then takes 0.8 s. Evicting only at a borrow was tried first, and took 27 s: the branches waited for the locks of their failed predecessors, and borrowed nothing.

**Test.** Only the script measures it.
