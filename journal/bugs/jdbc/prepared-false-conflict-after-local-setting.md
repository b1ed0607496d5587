# A read of one schema's table refused the update of another's

**Found by** a model that tested the real system. It is a regression, which no release has.

**Symptom.** After `SET LOCAL search_path`, an update failed with 40001 in every retry.

**Cause.** The check for lost updates identifies a table by its name, and forgot its rows only after a `SET` of the session.

**Fix.** It also forgets them when the schema, the role or a custom setting changes locally, and when such a setting ends. Other settings keep the check.

**Tests.** `LostUpdateTest#tableOfAnotherSchemaIsNoConflict`.

**Cost.** A read that precedes such a change is not checked, even if the setting gets the same value again.
