# Reads between two branches of one transaction

Status: current.

## Problem

A snapshot between two branches of a writer contains a state that the writer never commits. Validation waited for the commit, and then accepted [that state](../../bugs/reads/shop-01-half-of-a-transaction.md). The earlier model had a second branch, but did not ask which branches a read had seen.

## Options

`verification/read-model` has a counterexample for each option that is marked with an asterisk.

| Option | Verdict |
|---|---|
| Run the query again after each wait, and compare | The second branch and the commit can fall between the query and its check, so that there is no wait* |
| Record the index of the later branch's grant | The local commit follows the grant, so a later position can still precede it* |
| Record only the keys that two branches share | Misses the debit and the credit of a transfer* |
| Let a covered branch send its keys | A wait in each example checkout, or a change of the log format. Ignoring the branch is unsafe* |
| Count every such commit as an undo | Safe. A hot row that each checkout writes once would never be valid, and these keys would evict the undo history 30 times as fast |
| A ring of commits, which each check scans from its position | Exact, but a check with an old position would scan up to 600,000 keys on the event loop |
| A fixed array of hashed keys | No eviction, but by estimate a query with 1,000 keys would always meet a collision at full load |
| **A separate history of the keys of such commits, with those of several branches marked** | Chosen |

A read is stale if it matches a marked key, or two keys. The three safe variants have 26,478 to 143,514 states.

The wrapper can validate one snapshot in several requests: under REPEATABLE READ, for over 20,000 keys, and for the rows of a join. Each part may then match one branch only*. So a later part says that it is a continuation, and one matching key makes it stale. A client of release 0.4 does not say so.

A tester then found three faults, which the model did not have:

| Fault | Change |
|---|---|
| The second request of a branch for a held key was taken for a duplicate, so the key was not marked | A repeated grant marks its keys too |
| A query has the keys of credits only, and returned a credit without the later debit of its transaction | The keys of the debits are sent as related keys |
| A product's debit keys were a continuation, so "read, then debit" failed after any checkout with two branches | A part lists the earlier parts as related keys, and is a continuation only beyond 64. A covered branch shares no debit mark |

A related key is not awaited, and counts only beside a match of the read's own keys. The model has the continuation, but not the related keys.

The history decides no logged result, so it needs no format version.

A read now asks for the rule, [because a 0.4 client cannot pause](../../bugs/reads/retest-06-older-client-starves.md), and can exclude [the writers that began after its snapshot](../../bugs/reads/retest-05-writer-after-snapshot.md).

## Cost

- A writer sends nothing more. Every replica stores one entry for each lock and mark of a commit with several branches in one database.
- The rule does not know when the last branch committed locally. A read between that instant and the release runs again needlessly.
- The history has 50,000 to 100,000 keys per group. By estimate that is 2 to 4 s at 3,333 such commits per second, and a read by keys that takes longer is stale. Table marks are kept separately, so long scans of other tables are unaffected.
- A replica's position is its checkpoint, so it can read a row of such a writer only after the next checkpoint has arrived.
