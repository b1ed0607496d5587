# A chain that was assembled outside a transaction lost it

**Found** by a model, reading the code. With `toStream`, only the first `WebClient` call had the header.

**Cause.** Only the operators that a transaction's thread had assembled added the subscriber's binding.

**Fix.** Every operator does, except those that an event loop assembles without a transaction, which are inside a chain that has a binding. A chain from before the application context's start is not covered.

**Test.** `CallFaultTest.chainThatIsAssembledOutsideHasTheSubscribersTransaction`

**Cost.** One wrapper for each operator that a blocking thread assembles outside transactions. A checkout has no new one.
