# A bean that a post-processor injects left the transaction

**Found by** a model, reading the code.

**Symptom.** A second data source stayed unwrapped, and an executor did not propagate.

**Cause.** Spring creates such beans before it registers the post-processors of the starter.

**Fix.** `EarlyBeanProcessor` processes them afterwards, or stops the startup if they would have to be replaced.

**Test.** `ConfigurationTest.dataSourceThatPrecedesThePostProcessorsStopsTheStartup` and `executorThatPrecedesThePostProcessorsPropagates`.
