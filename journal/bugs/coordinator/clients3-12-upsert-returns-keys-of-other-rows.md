# An upsert returns another row's generated key

**Found** by a model, testing the real system (clients3/12). A batch returned `[3, 1, 2, 5]` for `[3, 1, 5]`.

**Cause.** Connector/J derives one key per affected row, and limits an upsert to one in every method but `PreparedStatement.executeUpdate`, which is the one that the capture calls. The first guess, that the driver does not recognize the rewritten text, was wrong.

**Fix.** `DriverKeys` selects the keys by the method that the application called.

**Test.** `GeneratedKeyEquivalenceTest.upsertReturnsNoKeyOfAnotherRow`
