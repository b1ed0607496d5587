# Begins take over 2 s after a restart of all nodes on busy processors

**Found by** a model that tested the real system (limits/known-K38). It is open.

**Symptom.** Three nodes, two clients and eight busy processes share four processors. After a restart of all nodes, a begin takes 2.4 to 4.1 s from the moment at which two nodes listen.

**Cause (inferred).** A node listens before it has elected leaders and applied its log, and does both in code that is not compiled yet.

**No attempt was made.** The available machine had a load average of 30 to 165 on 32 cores, so it could not show whether a change helps.
Listening later would pass the script, which starts its clock then, and would not help a caller. The known issues list the bound as depending on spare CPU.
