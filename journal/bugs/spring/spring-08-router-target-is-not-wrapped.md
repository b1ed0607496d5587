# A router's unwrapped target escapes the rollback

**Found** by a model, testing the real system (spring/08). Its debit stayed.

**Cause.** The targets were checked once, without the default one.

**Fix.** The startup checks the default target, and a proxy checks all targets for each connection of a global transaction. The class must not be final. A router that overrides `determineTargetDataSource` was not verified; see `journal/bugs/jdbc/clients3-02-router-override-escapes-rollback.md`.

**Test.** `LifecycleTest.unwrappedTargetOfRouterIsRefused`
