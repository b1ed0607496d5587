# The reproduction scripts under the defaults of release 0.4

The 198 reproduction scripts, the SQL cases and the integration cases are kept outside this repository, and were written for earlier releases.
[regression-scripts-0.4.patch](regression-scripts-0.4.patch) adapts them; apply it with `patch -p1` to a copy of their parent directory.

| New default | Adaptation |
|---|---|
| Strict mode | The harnesses pass `disableStrictMode()`, which was their behaviour |
| Receipts | They use `beginCall()` instead of the removed `getHeaderValue()` |
| Decided local queries | One query is provisional in core/05, mysql/15 and suspected/known-K21. The last had passed without reaching its check |
| `quorate_commit_write` | history/10 recognizes the undo insert by its text, and now also by that function's name |
| Scopes in coroutines | `kotlin-suspend-handler` adds `captureScope()`. The original expects a commit, and is refused before any write |
| Best-effort callbacks | `kafka-transactional-listener` declares Kafka's callback. In the original, the undeclared send rolls back with its order |

At 17dbf4d7, 189 scripts held at the first attempt, at load averages up to 278. One more needed an adaptation and one a missing package. Four timed out and held on one rerun.
The remaining three, mysql/18, operator/16 and operator/19, fail as they do on 0.3.

At 9145a819, 193 held at the first attempt, beside a test suite. mysql/07 had a begin without an answer, and held on one rerun. history/10 held after the adaptation above. The same three are outdated.
