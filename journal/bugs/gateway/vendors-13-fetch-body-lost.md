# A garbage collection destroyed a participant's response

**Found by** a model that tested the real system (vendors/13).

**Symptom.** On Node.js 20.19.5, `json()` failed in 56 of 3,000 checkouts.

**Cause.** The finalizer of a clone cancels the original's stream in that release of undici.

**Fix.** A `WeakMap` keeps the clone for as long as the original.

**Test.** `http.test.ts`: "the clone of a participant's response lives as long as that response".

**Cost.** None.
