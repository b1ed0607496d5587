# An undo changed the type of a MySQL JSON number

A model found it in the documents, where it was a caveat. The decimal 12.5 returned as a double, and a double beside 12.50 as a
decimal.

## Cause

The text of a document does not show the type.

## Fix

The image lists the decimals and the doubles through `JSON_TABLE`. That gives no paths, so a document with one number in both
types is refused. `JSON_STORAGE_SIZE` was tried as a cheaper test, but shows only that some scalar differs. Cost: a subquery per
`JSON` value in an image. It ran on MySQL 9.6 only.

## Test

`MysqlUndoTest.undoKeepsTypeOfEachJsonNumber`.

## Second fix

By reading, an integer decimal and an unsigned integer still changed their type. The image now lists each number whose text would parse as another type, by its
ordinal in `JSON_TABLE`, which Java maps to a path. That also ends the refusal. Only the test shows that MySQL lists the nodes in pre-order;
another order would be a conflict, because the undo compares the restored image.

Test: `MysqlUndoTest.undoKeepsNumberTypesOfRandomJsonDocuments`.
