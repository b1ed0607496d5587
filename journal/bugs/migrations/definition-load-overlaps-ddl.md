# A write failed if DDL overlapped the load of a definition

**Found by** a model, running `ADD COLUMN ... REFERENCES` beside six writers on PostgreSQL. One write threw `IllegalArgumentException`: "line has no column named g2".

**Cause.** A definition takes several queries. The DDL committed after that for the columns and before that for the keys. The verification that catches such a load only follows it.

**Fix.** A load whose keys name a missing column is repeated.

**Test.** `DefinitionLoadRaceTest`.
