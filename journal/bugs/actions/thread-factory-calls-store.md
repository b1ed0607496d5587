# `TccFaultTest` failed once in a thread factory

**Found by** a model, on a busy machine.

**Cause.** The workers' thread factory asked the store for its name. The store of a killed test instance throws in every method, so a pool that replaced a worker ended with an uncaught exception. The real store's method does not throw.

**Fix.** The name is read once, in the constructor. The test is unchanged, and no test forces this race.
