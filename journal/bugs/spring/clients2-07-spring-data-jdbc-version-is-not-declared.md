# A Spring Data JDBC version is not declared

**Found** by a model, testing the real system (clients2/07). A rolled-back balance was saved again.

**Cause.** The mapping context was read once, and adds entities at their first use.

**Fix.** A listener declares each added entity.

**Test.** `VersionDeclarationTest.versionOfEntityThatIsFirstUsedAfterTheStartupIsDeclared`
