# A null component removed a business key

**Found** by a model, testing the real system. Three equal requests with a null coupon committed three debits. Release 0.4 committed one.

**Cause.** The check for absent operands took any null record component or format argument for the absence of the whole key.

**Fix.** A null component or property keeps the text of release 0.4, and `Objects.toString` keeps its default. The key is removed only by a null beside a `+`, or if the absent value is the expression's only reference. A null parameter in a format beside another value may be an optional id or a detail, so either guess can give a wrong answer, and the call is refused. A null id that is a property in a format, or one of several record components, shares a key as in 0.4.

**Test.** `KeyExpressionTest`

**Cost.** None.
