# An upsert from its own table stored another value for a hexadecimal literal

**Found by** a model, testing [an earlier fix](../coordinator/clients7-05-upsert-from-own-table.md) on the real system (fixes29/03).

**Symptom.** On MySQL, `0x31` for an integer column was stored as 1 instead of 49.

**Cause.** In the derived table of that fix, the literal becomes a binary string.

**Fix.** The derived table is used only for columns, integers and their sums or products. Any other select list is refused until the table has an alias.

**Test.** `GeneratedWriteSyntaxTest#upsertOfBinaryLiteralFromItsOwnTableIsRefused`.
