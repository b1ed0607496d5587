# A late checkpoint settled a commit that a restore had removed

**Found by** a model, reading rule P9, and reproduced on PostgreSQL and MySQL.

**Symptom.** In prepared mode, a commit omitted its checkpoint, and the last instance died within 250 ms. The commit's row and witness were then deleted, as the restore of a dump from just before that commit does on a
running server. After the next instance had started, the resource had no backlog and no conflict, and the acknowledged commit was gone.

**Cause.** The dump has the logged checkpoint, and the server is the same, so it is accepted. No batch had failed, so the leader still held the commit, and the next checkpoint settled it.

**Fix.** A checkpoint settles only commits that the leader has held for at most 1 s. Older ones are delivered again, and the missing witness parks them. Returning them when a session closes would have missed a paused instance.
The instance now counts its 100 ms from the start of a checkpoint. Otherwise a database with slow checkpoints could omit the checkpoint of every repetition too.

**What remains.** A dump that is taken in the 100 ms before the commit, and restored within 1 s of it, is not detected.

**Test.** `DatabaseBindingTest#commitWithoutCheckpointIsRepeatedAfterALateCheckpoint` failed without the fix. With it, the reproduction ends with one parked conflict on each product.

**Final fix.** That repair, a2140322, left a window of one second in which a restore went unnoticed. So rule P9 is removed with its tests, and every batch stores its checkpoint again. No release had the rule.
