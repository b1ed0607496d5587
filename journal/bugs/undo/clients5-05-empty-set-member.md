# An undo lost the empty member of a SET

**Found by** a model, testing the real system.

**Cause.** A SET travels as text, which omits an empty member that comes first in the value.

**Fix.** A write to a row with such a value is refused, like one with the error value of an ENUM. Numbers in place of text were rejected, because stored records have text.

**Test.** `LossyValueTest#setWhoseTextOmitsItsEmptyMemberIsRefused`.
