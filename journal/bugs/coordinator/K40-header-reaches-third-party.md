# Manually wrapped clients sent the header to every host

**Found by** a model, reading the code (K40). The fix of spring/12 left the transactions that the starter had neither begun nor joined.

**Cause.** Their contexts had no host lists, and the default was `*`.

**Fix.** They use the lists of the running applications. Without any, the call is refused.

**What no fix can do.**

- A proxy that redirects to a third party has the header itself, and could as well forward it there. Since K39 that is authority over one transaction, and only through a participant that authenticates the sender.
- The remaining time cannot be signed. A participant must lower it for its own calls with nothing but the header, so every holder can. The nodes never read it, and a holder may roll back anyway.

**Tests.** `CallFaultTest.hostListsApplyInATransactionOfTheClientLibrary`; `proxyRedirectDoesNotSendTheHeaderToExternalHost` is expected to fail.

**Closed** in release 0.4 by `journal/decisions/coordinator/mandatory-receipts.md`.
