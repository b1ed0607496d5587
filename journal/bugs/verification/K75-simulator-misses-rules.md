# The simulator missed several rules

**Found by** a model that read the journal (K75).

Each row is one temporary edit, and the number of the first 500 seeds that failed.

| Rule | Edit | Seeds |
|---|---|---|
| R12 | The second entry of a commit ignores the deadline | 4, `CommitPrecedesDeadline` |
| R8 | An instance applies a batch without a leader check | 11 of 200, `ReplacedLeaderConfirmsNothing` |
| V6 | A repeated read skips every recorded holder | 38, `ValidReadsSeeNoUndoneWrite` |
| R1 | Count an acknowledgement of an earlier term | 2, `NoUndoRecordRemains` and an exception |
| | Serve a superseded connection | 0; only `DatabaseBindingTest` covers that |

The R8 check first caught nothing in 2,000 seeds: it threw inside the phase-two handler, where the client turned the violation into a failed batch.

The surviving mutation of [unlogged-members.md](../../decisions/coordinator/unlogged-members.md) is in the scan, which now runs only for transactions of release 0.2. `ReadValidationPropertyTest` is unchanged.
