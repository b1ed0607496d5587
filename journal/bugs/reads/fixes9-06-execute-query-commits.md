# `executeQuery` committed a write and threw

**Found** by a model, testing the real system (fixes9/06). The write had a leading comment, or a column such as `is_returning`.

**Cause.** `CallRunner` matched the raw text.

**Fix.** The lexer masks comments and strings first, `RETURNING` must be a whole word, and `WITH` may precede the verb.

**Cost.** Except on PostgreSQL, a query that does not start with `SELECT` is tokenized once more.

**Test.** `WriteApiTest.executeQueryClassifiesAWriteByItsTokens`
