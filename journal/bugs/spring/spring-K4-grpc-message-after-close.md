# A gRPC message after the status races the commit

**Found** by a model, testing the real system (spring/known-K4). Its debit was missing from a committed purchase.

**Cause.** The handler still got callbacks after its status.

**Fix.** It gets none. That alone would drop the debit silently, so a trailer has the number of handled messages, and the caller rolls back if it sent more.

**Test.** `EarlyResponseTest.messageAfterTheEndOfGrpcStreamRollsBack`
