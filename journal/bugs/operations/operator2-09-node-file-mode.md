# The header key was readable by every user

**Found by** a model that tested the real system (operator2/09).

**Symptom.** `node-N.toml` had mode 644.

**Cause.** It was written with the default mode.

**Fix.** It is written as a private temporary file, and renamed.

**Test.** `OperatorCommandsTest.nodeFileIsPrivate`.
