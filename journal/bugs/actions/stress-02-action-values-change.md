# A confirm got another request than its try

**Found by.** A model, testing the real system (stress/02).

**Symptom.** Eight kinds of request committed and reached the confirm changed. A field without a bean getter turned 4,999 cents into 0.

**Cause.** The check compared Jackson's properties, and JSON with JSON, which cannot show what JSON has lost. It ignored the kind, order and
comparator of a collection. The store's UTF-8 replaced unpaired surrogates.

**Fix.** `DecodedValues` compares fields, uses `equals` for the JDK's classes, and compares the kind, iteration order and comparator of
containers. A difference refuses the try. Sets are decoded in their order, and unpaired surrogates are escaped, so both work. `transient`
fields are the way to exclude a cache.

The first version also skipped the JDK's transient fields, so a `Time` lost its milliseconds. A model found that by testing (fixes1/04).

**Test.** `RegisteredActionTest#valueThatJsonChangesIsRefused` and `#confirmGetsTheSameTextAndIterationOrder`.
