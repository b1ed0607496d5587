# A trigger with `NOTIFY` was accepted

**Found by.** A model that tested release 0.4. A listener learned of an insert that rolled back.

**Cause.** The list of statements with other effects lacked it.

**Fix.** `NOTIFY`, `LISTEN`, `setval` and session-level advisory locks need `declareTriggersSafe`. `nextval` stays accepted, because triggers assign ids with it and a gap is harmless.

**Test.** `UncommonSqlTest#triggerWithALastingEffectIsRefused`.
