# Confirms run before event listeners exist

**Found** by a model, testing the real system (clients2/02). After a restart, 20 confirms printed no label.

**Cause.** Phase two started while Spring was creating beans.

**Fix.** An action's orders wait for `ContextRefreshedEvent`. Until then the instance delays its batch as a paused one would.

**Test.** `LifecycleTest.confirmFollowsTheRegistrationOfEventListeners`
