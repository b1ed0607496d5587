# Events overtook the undecided event of their key in prepared mode

**Found by** a model, testing release 0.4.

**Symptom.** Three later events of one key were delivered before an earlier one.

**Cause.** The relay holds a key back only if it sees the earlier row, and a branch's rows are invisible.

**Fix.** After a page, the relay asks `HiddenEvents` about the keys that it could deliver. MySQL shows the rows to a dirty read. On PostgreSQL the branch takes a shared advisory lock for each key, which carries the sequence number. An exclusive lock per key would have made later publishers time out.

**Tests.** `ProgressConformanceTest#undecidedEventDelaysOnlyItsKey`.

**Cost.** Two statements per page with a due event. On PostgreSQL, one round trip for each local transaction of a branch that publishes an event with a key.
