# `quorate check --migration` reported scripts that it could not read as online

**Found by.** A model that tested release 0.4. A byte order mark, a psql command, a placeholder or `SET search_path` hid a blocking statement.

**Cause.** An unknown first token and an unresolved name both counted as harmless.

**Fix.** The check removes the mark, follows the search path, and reports the rest as unknown and not online.

**Test.** `DdlClassificationTest`.
