# `QuorateRefusingWork` could not fire

**Found by** a model that tested the real system (operator2/05).

**Symptom.** No alert after 330 s of refusals.

**Cause.** A rate over one minute has one sample at Prometheus's default interval.

**Fix.** The range is three minutes.

**Test.** `MonitoringTest.alertRangesSpanSeveralDefaultScrapeIntervals`.
