# A participant's mapped exception commits

**Found** by a model, testing the real system (spring/04). The write before the exception stayed.

**Cause.** Every anonymous 302 counted as an authentication failure. `onError` of a functional route runs before any exception resolver.

**Fix.** A failed request never redirects, and one with a prepared branch aborts at any status. `RouteExceptionObserver` wraps the handlers inside `RouterFunction` beans by reflection, because Spring adds filters only outside `onError`.

**Test.** `CallFaultTest.hiddenFailureRollsBack`
