# An abandoned recovery erased a later one, and terms and ids repeated

Found by models, testing: operator/06 and raft/08 (erased logs), operator/05 (repeated ids), core/06 (a lower term cut the group off from the others).

**Cause.** A recovery's term depended only on the survivor's term and node id. Two recoveries from one state had equal terms, or the wrong order, and a replica deleted its log at any message of a higher epoch.

**Fix.** Two restores of one backup share no state, so only a clock or a random number can tell them apart, and only a clock orders them. The term is now the Unix time in milliseconds, and above
every term that a running node reports. Ids restart at 1,024 times that term. A wrong clock must not lose data, so messages carry the latest epoch that had a second voter. A lone survivor that lacks such an
epoch halts both sides, and between two such epochs only a leader supersedes. A superseded replica is archived as a data directory.

| Rejected | Why |
|---|---|
| Serve only once a majority of the old node ids has adopted the epoch | A lone survivor could no longer serve, which the manual promises |
| Let the confirmed epoch win without a halt | If the lone survivor is the later recovery, that silently drops what it has confirmed to clients |
| Random terms | Routes, home terms and the databases' fencing all need the order |

**Costs.** Raft messages have format 2 and 8 more bytes. Archives take disk space until they are deleted. A recovery on a clock that is behind an earlier recovery, of which no running node knows, gets a term
that databases refuse, and must be repeated. Between two survivors that never had a second voter, or two epochs that both have a leader, the clocks decide which log is archived.

**Why a wrong clock has no fix.** Each of two isolated recoveries computes its term from its own disk and clock. Run them in the other order with the same clock readings: the terms are the same, so in one order the later term is not the higher.
`ForcedRecoveryTest.laterRecoveryHasAHigherTermThanOneWithAFastClock` is expected to fail.

**Tests.** `RandomRecoveryTest`; `ForcedRecoveryTest.abandonedRecoveryYieldsToLaterOne`, `abandonedRecoveryWithFastClockHaltsUntilOperatorChooses`, `supersededLogIsArchived`; `OfflineRecoveryTest.secondRecoveryFromTheSameStateReissuesNoId`.
