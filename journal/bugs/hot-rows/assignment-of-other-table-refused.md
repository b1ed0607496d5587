# A safe trigger was refused for a column of another table

**Found by** a model that tested the fix of [hidden-assignment-ignores-bound](hidden-assignment-ignores-bound.md). A trigger assigned `cart.quantity`, and every insert failed with 0A000, because `stock.quantity` was reservable.

**Cause.** `UncapturedCounterCheck` matched every `SET` list of a body against every table that the body writes. In dynamic SQL, a computed table counted as every table.

**Fix.** A `SetList` has the identifiers that can name its table, and only matching lists count. If only triggers run dynamic SQL and they read `TG_ARGV`, a computed table must be among their arguments, unless they use the name of their own table.

**Test.** `HiddenAssignmentTest.safeTriggerMayAssignAnotherTablesColumnOfTheSameName` and `computedTableOfATriggerIsOneOfItsArguments`.

**Cost.** No round trip. Such a trigger is not checked for a table whose name it takes from a row, or composes from parts.
