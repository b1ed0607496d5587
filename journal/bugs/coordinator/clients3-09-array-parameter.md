# An array parameter of times failed

**Found by** a model, testing the real system. It was a regression of the copying of parameters.

**Symptom.** `setArray` threw for elements such as `Instant`.

**Cause.** The copy decoded the elements, which pgJDBC cannot do for every text that it sends.

**Fix.** Undecodable elements count as unknown, so a read with them depends on its whole table.

**Test.** `ParameterEquivalenceTest.arraysKeepElementsThatTheDriverCannotDecode`.
