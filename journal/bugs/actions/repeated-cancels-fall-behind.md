# Repeated cancels fall behind after many failed tries

**Found by** a model, testing release 0.4.

**Symptom.** After 15,000 failed tries, a cancel repeated after 56 s instead of 1 s, while the workers were idle.

**Cause.** An instance read one page of 256 due records per second.

**Fix.** The search reads the next page as soon as the workers have taken the last. The repetitions queue with the retries, behind first attempts.
The search omits an action for which 128 tasks wait, whose records would otherwise fill every page.

**Test.** `ActionIsolationTest.oneSearchRepeatsSeveralPagesOfDueCancels` and `dueCancelsOfAHungActionDoNotHideThoseOfAnother`.
