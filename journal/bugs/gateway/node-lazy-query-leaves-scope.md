# A lazy query ran outside the scope of the function that returned it

**Found by** a model that tested the real system.

**Symptom.** `runOutsideTransaction(() => runLocal(() => orm.insert(...)))` succeeded, and its row vanished with the rollback. `runTransaction(() => orm.insert(...))` inside `runLocal` committed by itself.

**Cause.** A builder of Drizzle or Knex runs when its `then` is called. The caller's `await` did that after the scope had ended.

**Fix.** Each scope converts a thenable result to a promise before it ends.

**Tests.** `conformance.test.ts`: "a lazy query runs in the scope of the function that returns it".

**Cost.** Such a builder cannot be extended after the scope has returned it.
