# A filter on an injected builder turned a handled 404 into a rollback

**Found by** a model, testing (clients3/06).

**Symptom.** As fixes2/07

**Cause.** The observer of responses was innermost only among the filters that the builder already had

**Fix.** Builders and their clients are proxies that sort the filters again in `build`, also after `mutate`

**Test.** `CallFaultTest.clientErrorThatALaterFilterTurnsIntoExceptionCommits`
