# Four valid statements failed with internal errors

**Found by** a model, testing the real system.

**Symptom.** A limited locking read with `INTO`, a cascade through `REFERENCES cart (ID)`, an update beside a unique multi-valued index, and one of a composite key of 2^63 or more.

**Cause.** The wrapper's own SQL copied the `INTO`, compared column names with case, selected `CAST(... ARRAY)`, and left an unsigned parameter without a type.

**Fix.** The rework of locking reads for mysql/15 had fixed the first. Foreign keys now take the parent's spelling, at one catalog query each, and `BIGINT UNSIGNED` parameters are cast. A table with a unique multi-valued index is refused in a global transaction, since no lock covers its elements, and local writes run as written.

**Test.** `MysqlValidStatementTest`.
