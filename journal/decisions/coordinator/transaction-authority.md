# Who may join, roll back and commit

Status: current.

## Problem

The header of 0.1 was the transaction id, and ids are consecutive. Any sender of a header joined, and a participant's error
response rolled the transaction back, so whoever could reach one endpoint could roll back other people's checkouts. A review
found this by reading. The release's own `HttpPropagationTest` confirms it: a plain HTTP client sends the bare id to a path that
does not exist, and the transaction rolls back. Any service could also commit any transaction, between two of its branches.

## Options for the header

| Option | Cost | Verdict |
|---|---|---|
| Random ids | Outcomes are a bitmap over consecutive ids, about one bit each. Random ids need 8 bytes each: 1.2 GB for an hour at 40,000/s | No |
| A random token per transaction, checked by the home group | 8 bytes in the begin, each sync and each vote: 72 on top of 505 logged bytes per checkout. The resource group logs a forged acquire before the home group refuses it, and must store the token for its own later syncs (R6) | No |
| A MAC, checked by each leader | No logged bytes, but a MAC for every request on the coordinators, and a forged request runs the service's code first | No |
| **A MAC, checked by the service that receives the header** | One HMAC per begin and per branch, in the services. Nothing on the wire or in the log | Chosen |

The figures are arithmetic. Services are trusted with each other's transactions anyway, so they may all hold the key.

The first idea for the key was the cluster id, which is random and which every client knows. But it appears in the status, in
refusals and in every database, and an operator may have chosen `shop`. A key that the cluster generates itself would need a
replicated home and a way for a client to learn it after connecting. So it is a setting that `quorate init` writes. A file of 0.1
has none, and uses its random id.

The header also carries the remaining time. An absolute deadline would count the time in the callee's accept queue too, but a
service whose clock is 10 s ahead would refuse every transaction. The relative time errs only towards doing expired work.

## Commit

Each client draws one secret. The begin logs it, and the home leader compares it with a commit request before proposing that.
A secret per transaction would add nothing, since the handle of a transaction belongs to one client. The check cannot miss a
transaction whose id has been issued, because a leader serves only after applying all earlier entries. A commit for an id that
is not yet issued could share an entry with that id's begin, so it is refused too.

The choice for the header was wrong, and is replaced: see bug-K39-foreign-transaction.md.
