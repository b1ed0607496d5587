# The version of an undone credit was issued again

**Found by.** A model, testing the running system.

**Symptom.** A stale save restored a rolled-back credit.

**Cause.** A reader applied the credit and its version, and rolled both back locally. The undo then advanced to that same version.

**Fix.** Credits apply at once; see [history/01](history-01-credit-applied-twice.md).

**Test.** `CreditEquivalenceTest#versionOfUndoneCreditIsNotIssuedAgain`.
