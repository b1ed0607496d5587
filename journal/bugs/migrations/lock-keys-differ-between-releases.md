# Instances of 0.4 and 0.5 had different lock keys for some types

**Found by.** The model that wrote [the fix of equal keys](capture-14-equal-keys.md), which listed it as an upgrade step. It was never released.

**Symptom.** With a key of type `cube`, or an array of composites or of some domains, 0.4 locked the value's text and 0.5 its hash. Two such instances could write one row at once, and an undo could then lose an update.
Equal values also still had different locks in two cases: PostgreSQL's `name` with a nondeterministic collation, whose hash function ignores the collation, and SQLite's `NOCASE`, which stops at a NUL.

**Fix.** Every key is that of 0.4 again. A column whose equal values can have different keys also has an equality codec, and a write that creates, frees or references such a key takes both forms. An update needs only the first, because a stored row has one text.

Dropping the first form at the switch to format version 5 was rejected. A transaction of 0.4 that holds only that form can be undecided across the switch. The row's key also names its escrow, which must not be split in two.

**Test.** `EqualKeyTest`.

**Cost.** One more key in an insert or a delete of those types. Updates of different `cube` rows no longer share a lock. Between an instance of 0.4 and any other, different spellings of one value still do not exclude each other, as in 0.4.
