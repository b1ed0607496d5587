# Any service could join or roll back any transaction

**Found by** a model, reading the code (K39, K41), and shown by core/known-K39: a service rolled back its neighbour's checkout with its own id minus one.

**Cause.** Only clients verified signatures, so every client had the key. A node file of 0.1 used the cluster id as that key.

**Fix.** Rule R14. The home leader signs the id with the key that its log already holds for positions, so an upgraded cluster gets a secret without a setting.
Resource leaders verify too: a forged acquire that reached their log would be enlisted by the next sweep. They get the keys by group messages.
That key came from a `SplittableRandom` with 64 bits of state; it now comes from `SecureRandom`.

| Rejected, without a run | Why |
|---|---|
| Keep `header_key` on the nodes only | Every client of 0.2 has seen it, and a file of 0.1 has none |
| Public-key signatures, so that services verify offline | A signature per begin on the leader's event loop |
| Accept unsigned requests from clients of 0.1 and 0.2 | Any client can claim that version |
| Let a forged request run until its first write fails | Its after-commit callbacks would follow another transaction's outcome |

**Cost.** One HMAC and 9 bytes per request; one unlogged round trip per incoming call of a Spring service. The upgrade needs a pause of all services.
That also ends the lead in testing-fixes2.md: no branch id of 0.2, with its random lowest bit, can join a transaction with receipts. The keys cannot be rotated;
they are useless without a service certificate.

**Tests.** `TransactionAuthorityTest` and `TransactionSignatureTest`.
