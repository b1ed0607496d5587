# The gateway shared a commit token, and accepted any certificate of its authority

**Found by** a model, reading the code.

**Symptom.** One transaction's token committed another. A certificate of another service could begin transactions. A wrong token got 504.

**Cause.** A begin without a key used the client's token. The listener checked only the chain. The client reports each refused commit as an unknown outcome.

**Fix.** Each begin sends a random token in the existing field. `[tls]` needs `caller_names`; a default could not know the service's name, and a required field fails at the startup instead of at the first call. A refusal's cause selects the status 403.

**Tests.** `GatewayTest#commitTokenOfAnotherTransactionIsRefused`, `GatewayTest#tlsRequiresACertificateOfTheAuthority`, `GatewayTest#wrongSecretsHaveNoEffect`.

**Cost.** A gateway with TLS needs one more field.
