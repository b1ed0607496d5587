# A GET that a proxy redirected to another page committed

**Found by** a model, reading the fix of spring/05.

**Cause.** The page returned a valid receipt, and Spring's clients do not reveal that they followed a redirect.

**Fix.** The caller sends its method and path in two headers. A participant rolls back if they differ, unless a participant's own redirect, which now always carries
`quorate-receipt`, led there. A gateway may add or remove a prefix; for other rewrites it must remove those headers. A diversion that changes only a prefix
gives the participant the same request as such a gateway does, so it stays undetected.
The JDK's client does reveal a redirect, but a gateway may redirect to its service without the prefix too, and a proxy that rewrites the path sends none. So the caller cannot distinguish them either.

A marker in the query, which most redirects drop, was rejected without a run: it changes every URL that handlers and signatures see.

**Tests.** `CallFaultTest`: the fault `REDIRECT_TO_PAGE`, which the matrix used to omit, and `getThatParticipantRedirectsCommits`; `diversionToSuffixOfThePathRollsBack` is expected to fail.

**Closed** in release 0.4 by `journal/decisions/coordinator/mandatory-receipts.md`.
