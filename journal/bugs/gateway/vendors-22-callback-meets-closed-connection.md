# A try met a callback connection that was closing

**Found by** a model that tested the real system (vendors/22).

**Symptom.** 3 of 3 transactions of a healthy service rolled back.

**Cause.** The JDK keeps an idle connection for 30 s, and Node.js for 5 s. A try runs at most once, so it cannot be repeated.

**Fix.** The gateway closes an idle connection after 1 s. An event loop that blocks for several seconds can still close one with an unread request, which rolls that transaction back.

**Test.** `transactions.test.ts`: "the gateway closes an idle callback connection before Node.js does".

**Cost.** A new connection after each idle second.
