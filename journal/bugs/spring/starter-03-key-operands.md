# A business key contains "null" or an identity hash

**Found by** a model, testing the real system. With an empty `Optional` header or a conditional expression, 9 of 10 different orders were duplicates. With an id without `toString` after a prefix, one order was paid 10 times.

**Cause.** Only the result's type was checked, and a concatenation is always a string. The search for null descended only through `+` from the root.

**Fix.** `KeyExpression` inserts a check around every value that becomes text, anywhere in the parsed tree, and `KeyOperands` accepts only known types. The declared types are checked at startup. A `TypeConverter` was no option, because SpEL's `+` writes "null" without calling it. Records stay accepted, since their keys were correct; retest-01-null-component-removes-key.md covers their null components. An empty string is absent only for a header: for any other parameter, that would silently remove a valid key. What an application's own method returns cannot be checked.

**Test.** `KeyExpressionTest`, `BusinessKeyTest`.

**Cost.** None; each operand is now evaluated once instead of several times. The tree is changed through SpEL's protected field `children`, and both Spring versions run the test.
