# A paused writer blocks a SQLite database (open)

A model found it in the documents. A process that is paused in a write transaction holds SQLite's one write lock, which is a lock of the operating
system. Only that process, or its death, releases it; ignoring it would corrupt the file when the process resumes. No library can fix that without killing
other processes. A large undo delays the others for the same reason, and splitting it would publish a half-undone transaction.

On the servers, a paused session of an account that phase two may not end is the same case: only the server can release its locks.

Test: `UndoKnownIssueTest#undoIsAppliedWhileAnotherWriterIsPaused` and `#undoIsAppliedWhileSessionOfAnotherAccountHoldsItsRow`, expected to fail.
