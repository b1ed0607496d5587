# A new node shortened the retention of outcomes

**Found by** a model, reading the code.

**Symptom.** `node configure` wrote the default `outcome_retention`, so that node dropped outcomes early once it led.

**Cause.** The cluster's description lacked the setting.

**Fix.** The command copies it from the leader of group 0.

**Test.** `NodeConfigureTest`.
