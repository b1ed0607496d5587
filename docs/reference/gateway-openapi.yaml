openapi: 3.1.0
info:
  title: Quorate gateway
  version: "1"
  description: |
    The interface between one service and the `quorate gateway` beside it. docs/guides/gateway.md explains how to use it.
    Every request is a POST of at most 1 MiB of JSON, without an Origin header. An unknown field is an error.
servers:
  - url: http://127.0.0.1:7460
paths:
  /v1/begin:
    post:
      operationId: beginTransaction
      summary: Begins a transaction that rolls back unless it commits within the timeout. A failed request is safe to repeat.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [timeoutMs]
              properties:
                timeoutMs: { type: integer, minimum: 1 }
                key:
                  type: string
                  minLength: 1
                  maxLength: 1024
                  description: A business key. The request waits up to timeoutMs for an undecided transaction with this key, and fails with DUPLICATE_KEY if one has committed. If the connection closes first, the key stays free.
      responses:
        "200":
          description: The transaction has begun.
          content:
            application/json:
              schema:
                type: object
                required: [transactionId, header, commitToken]
                properties:
                  transactionId: { $ref: "#/components/schemas/TransactionId" }
                  header: { $ref: "#/components/schemas/Header" }
                  commitToken: { type: string, description: "A secret that this transaction's commit needs. Send it to no other service." }
        default: { $ref: "#/components/responses/Error" }
  /v1/commit:
    post:
      operationId: commitTransaction
      summary: Commits if every call has a valid receipt, and otherwise rolls back. It is safe to repeat, also after a restart of the gateway.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [header, commitToken, calls]
              properties:
                header: { $ref: "#/components/schemas/Header" }
                commitToken: { type: string }
                calls: { $ref: "#/components/schemas/Calls" }
      responses:
        "200": { $ref: "#/components/responses/Outcome" }
        default:
          $ref: "#/components/responses/Error"
          description: Only the code ROLLED_BACK reports a rollback. COMMIT_NOT_VISIBLE reports a commit that a database in prepared mode has not applied yet; repeat the request to wait longer. After any other failure, the outcome is unknown.
  /v1/rollback:
    post:
      operationId: rollBackTransaction
      summary: Rolls back. Any participant may ask. It fails with ALREADY_COMMITTED if a commit came first.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [header]
              properties:
                header: { $ref: "#/components/schemas/Header" }
                reason: { type: string, description: Operators see its first 128 characters. }
      responses:
        "200": { $ref: "#/components/responses/Outcome" }
        default: { $ref: "#/components/responses/Error" }
  /v1/outcome:
    post:
      operationId: queryOutcome
      summary: Reads the logged outcome. It is EXPIRED after the cluster's outcome_retention, or later if its initiator has not learned it.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [transactionId]
              properties:
                transactionId: { $ref: "#/components/schemas/TransactionId" }
      responses:
        "200": { $ref: "#/components/responses/Outcome" }
        default: { $ref: "#/components/responses/Error" }
  /v1/join:
    post:
      operationId: joinTransaction
      summary: Verifies the header of an incoming call. It fails with PERMISSION_DENIED if the header is forged.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [header]
              properties:
                header: { $ref: "#/components/schemas/Header" }
      responses:
        "200":
          description: The header is authentic.
          content:
            application/json:
              schema:
                type: object
                required: [transactionId]
                properties:
                  transactionId: { $ref: "#/components/schemas/TransactionId" }
        default: { $ref: "#/components/responses/Error" }
  /v1/receipt:
    post:
      operationId: createReceipt
      summary: Computes the Quorate-Receipt of an incoming call from the calls that its handler has made.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [header, calls]
              properties:
                header: { $ref: "#/components/schemas/Header" }
                calls: { $ref: "#/components/schemas/Calls" }
      responses:
        "200":
          description: The receipt, which is "failed" if a call has no valid one.
          content:
            application/json:
              schema:
                type: object
                required: [receipt]
                properties:
                  receipt: { type: string }
        default: { $ref: "#/components/responses/Error" }
  /v1/prepared/begin:
    post:
      operationId: beginPreparedBranch
      summary: Registers a branch that the service runs on its own connection to PostgreSQL. It is a call, so its header needs a new call id, and it belongs in `calls`.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [header]
              properties:
                header: { $ref: "#/components/schemas/Header" }
      responses:
        "200":
          description: The branch's scripts. Send each as one simple query.
          content:
            application/json:
              schema:
                type: object
                required: [beginSql, writeCheckSql, readOnlyEndSql, prepareSql]
                properties:
                  beginSql: { type: string, description: "Precedes the service's statements. Roll back unless is_only_execution and is_bound_server of its last result are true." }
                  writeCheckSql: { type: string, description: Optional. Returns has_written. }
                  readOnlyEndSql: { type: string, description: Replaces prepareSql if has_written is false. It fails after a write. }
                  prepareSql: { type: string, description: Follows the service's statements. }
        default: { $ref: "#/components/responses/Error" }
  /v1/prepared/end:
    post:
      operationId: endPreparedBranch
      summary: Verifies the branch in the database and votes. Send it once, to the gateway of the begin.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [header, result]
              properties:
                header: { $ref: "#/components/schemas/Header" }
                result:
                  enum: [PREPARED, READ_ONLY, FAILED, UNKNOWN]
                  description: FAILED promises that the branch is not prepared and never will be. If prepareSql has no reply from the server, or a warning of the routine SyncRepWaitForLSN, report UNKNOWN.
      responses:
        "200":
          description: The call's receipt, which is "failed" unless the branch is prepared or read-only.
          content:
            application/json:
              schema:
                type: object
                required: [receipt]
                properties:
                  receipt: { type: string }
        default: { $ref: "#/components/responses/Error" }
  /v1/prepared/status:
    post:
      operationId: getPreparedStatus
      summary: Returns for how long the oldest branch has been prepared, for an alert.
      requestBody:
        required: true
        content:
          application/json:
            schema: { type: object }
      responses:
        "200":
          description: The age is 0 without a prepared branch.
          content:
            application/json:
              schema:
                type: object
                required: [oldestPreparedAgeMs]
                properties:
                  oldestPreparedAgeMs: { type: integer }
        default: { $ref: "#/components/responses/Error" }
  /v1/actions/{name}/try:
    post:
      operationId: executeTry
      summary: Stores a branch, and sends the try to the service. It is a call, so its header needs a new call id, and it belongs in `calls`.
      parameters:
        - { name: name, in: path, required: true, schema: { type: string } }
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [header, request]
              properties:
                header: { $ref: "#/components/schemas/Header" }
                request: { description: "Any JSON value. It is stored as a JSON string of at most 65,536 characters, in which a quotation mark of the value's text takes 2 and an emoji 14. The same holds for the result." }
      responses:
        "200":
          description: The try has succeeded.
          content:
            application/json:
              schema:
                type: object
                required: [receipt, result]
                properties:
                  receipt: { type: string }
                  result: { description: The body of the try's response. }
        default: { $ref: "#/components/responses/Error" }
webhooks:
  actionStep:
    post:
      operationId: runActionStep
      summary: The gateway posts to CALLBACK_URL/NAME/try, /confirm and /cancel, waits up to 30 s, and follows no redirect. If one takes over 1 s, it sends OPTIONS to CALLBACK_URL, which may respond with any status.
      requestBody:
        content:
          application/json:
            schema:
              type: object
              required: [idempotencyKey, request]
              properties:
                idempotencyKey: { type: string, description: The same in all steps of one branch. }
                request: { description: The request of the try. }
                result: { description: The result of the try. A cancel lacks it if the try has not returned. }
      responses:
        2XX: { description: "The step has succeeded. The JSON body of a try is its result, and an empty body means null." }
        "422": { description: "A try has certainly had no effect, and needs no cancel. The body is the message." }
        default: { description: A try is cancelled. A confirm or a cancel is repeated. }
components:
  schemas:
    TransactionId: { type: string, pattern: "^[0-9a-f]{16}$" }
    Header:
      type: string
      description: A value of Quorate-Transaction-Id, in the form ID-SIGNATURE-MILLISECONDS-CALL-3. It is a credential.
    Calls:
      type: array
      description: Every call that this service has sent in the transaction, also a failed one.
      items:
        type: object
        required: [header]
        properties:
          header: { $ref: "#/components/schemas/Header" }
          receipt: { type: [string, "null"], description: Null or absent if the call has failed. }
  responses:
    Outcome:
      description: The logged outcome.
      content:
        application/json:
          schema:
            type: object
            required: [outcome]
            properties:
              outcome: { enum: [COMMITTED, ROLLED_BACK, UNDECIDED, EXPIRED] }
    Error:
      description: |
        400 INVALID_REQUEST; 403 PERMISSION_DENIED; 404 NOT_FOUND; 400 or 413 LIMIT_EXCEEDED;
        409 ROLLED_BACK, ALREADY_COMMITTED, DUPLICATE_KEY, LOCK_WAIT_TIMEOUT or TRANSACTION_CLOSED; 422 TRY_REJECTED; 500 INTERNAL_ERROR; 502 CALLBACK_FAILED;
        503 UNAVAILABLE, OVERLOADED, BACKLOG_FULL, WRONG_DATABASE, CLOSED or DATABASE_FAILED; 504 OUTCOME_UNKNOWN or COMMIT_NOT_VISIBLE.
      content:
        application/json:
          schema:
            type: object
            required: [code, message]
            properties:
              code: { type: string }
              transactionId:
                $ref: "#/components/schemas/TransactionId"
                description: With DUPLICATE_KEY or COMMIT_NOT_VISIBLE, the transaction that has committed.
              message: { type: string }
