"""M6: a follower of the home group releases the acceptance of an enlistment.

Three replicas hold the home group's log. Replica 0 leads term 1, and replica 1 is on the node of
the resource leader. Another replica can be elected once, by the log comparison of Raft, and any
replica can lose its unsynced entries. The log has at most one enlistment and one commit request.
"""
import sys
from pathlib import Path
from typing import NamedTuple

sys.path.append(str(Path(__file__).parents[1] / "read-model"))
from explorer import check_variants, replace_element

SAFE_VARIANTS = {"design": "M6"}
MUTATIONS = {
    "no_leader_sync": "the leader sends the acceptance before its own sync",
    "no_follower_sync": "the follower releases it once the entry is in memory",
    "no_term_check": "the follower compares only the index",
    "no_incarnation_check": "a follower that has lost its disk releases it",
    "ignore_unapplied": "the prediction ignores unapplied commands of the transaction",
    "deadline_at_receipt": "the deadline is compared before the append, and not after it",
}


class State(NamedTuple):
    logs: tuple = ((), (), ())  # Entries are (term, command, is_after_deadline).
    synced_counts: tuple = (0, 0, 0)
    terms: tuple = (1, 1, 1)
    leader: int = 0
    is_first_leader_running: bool = True
    is_follower_voter: bool = True
    is_expired: bool = False
    applied_count: int = 0
    prediction: str = "none"  # none, received, refused, appended, or sent.
    is_enlistment_received: bool = False
    is_granted: bool = False


def create_initial_states(variant):
    return [State()]


def find_index(log, command):
    return next((index + 1 for index, entry in enumerate(log) if entry[1] == command), 0)


def append_entry(s, replica, term, command):
    log = s.logs[replica] + ((term, command, s.is_expired),)
    return s._replace(logs=replace_element(s.logs, replica, log))


def list_first_leader_steps(s, variant):
    log = s.logs[0]
    if not find_index(log, "commit") and s.prediction != "received":
        yield "append the commit request", append_entry(s, 0, 1, "commit")
    if not s.is_enlistment_received:
        visible = log[: s.applied_count] if variant == "ignore_unapplied" else log
        is_open = not find_index(visible, "commit") and not s.is_expired
        yield "receive the enlistment", s._replace(
            is_enlistment_received=True, prediction="received" if is_open else "refused"
        )
    elif not find_index(log, "enlist"):
        in_time = not s.is_expired or variant == "deadline_at_receipt"
        prediction = "appended" if s.prediction == "received" and in_time else "refused"
        yield "append the enlistment", append_entry(s, 0, 1, "enlist")._replace(prediction=prediction)
    index = find_index(log, "enlist")
    if s.prediction == "appended" and (s.synced_counts[0] >= index or variant == "no_leader_sync"):
        yield "send the conditional acceptance", s._replace(prediction=f"sent {index}")
    durable_count = sum(
        s.terms[r] == 1 and s.synced_counts[r] > s.applied_count and (r != 1 or s.is_follower_voter)
        for r in range(3)
    )
    if durable_count >= 2:
        yield "apply an entry", s._replace(applied_count=s.applied_count + 1)


def list_replication_steps(s, source, term):
    for r in range(3):
        log, source_log = s.logs[r], s.logs[source]
        if r != source and s.terms[r] <= term and log != source_log[: len(log) + 1]:
            common = 0
            while common < min(len(log), len(source_log)) and log[common] == source_log[common]:
                common += 1
            if common < len(source_log):
                yield f"replica {r} receives an entry of leader {source}", s._replace(
                    logs=replace_element(s.logs, r, source_log[: common + 1]),
                    synced_counts=replace_element(s.synced_counts, r, min(common, s.synced_counts[r])),
                    terms=replace_element(s.terms, r, term),
                )


def list_steps(s, variant):
    yield "the deadline passes", s._replace(is_expired=True)
    if s.is_first_leader_running and s.terms[0] == 1:
        yield from list_first_leader_steps(s, variant)
        yield from list_replication_steps(s, 0, 1)
    if s.leader:
        yield from list_replication_steps(s, s.leader, 2)
    for r in range(3):
        yield f"replica {r} syncs", s._replace(
            synced_counts=replace_element(s.synced_counts, r, len(s.logs[r]))
        )
        if not s.leader or r != s.leader:
            yield f"replica {r} loses power", s._replace(
                logs=replace_element(s.logs, r, s.logs[r][: s.synced_counts[r]]),
                is_first_leader_running=s.is_first_leader_running and r != 0,
            )
    if s.leader != 1:
        yield "replica 1 loses its disk", s._replace(
            logs=replace_element(s.logs, 1, ()),
            synced_counts=replace_element(s.synced_counts, 1, 0),
            terms=replace_element(s.terms, 1, 1),
            is_follower_voter=False,
        )
    for candidate, voter in ((1, 0), (1, 2), (2, 0), (2, 1)):
        has_voters = s.is_follower_voter or 1 not in (candidate, voter)
        if not s.leader and has_voters and len(s.logs[candidate]) >= len(s.logs[voter]):
            terms = tuple(2 if r in (candidate, voter) else 1 for r in range(3))
            elected = s._replace(leader=candidate, terms=terms)
            yield f"replica {voter} elects {candidate}", append_entry(elected, candidate, 2, "start")
    if s.prediction.startswith("sent"):
        count = len(s.logs[1]) if variant == "no_follower_sync" else s.synced_counts[1]
        if (
            count >= int(s.prediction[5:])
            and (s.terms[1] == 1 or variant == "no_term_check")
            and (s.is_follower_voter or variant == "no_incarnation_check")
        ):
            yield "the follower releases the acceptance", s._replace(is_granted=True)


def find_violation(s, variant):
    log = s.logs[s.leader]
    index = find_index(log, "enlist")
    if not s.is_granted or not (s.leader or index):
        return None
    if not index:
        return "a granted branch is missing from the new leader's log"
    if log[index - 1][2] or find_index(log[:index], "commit"):
        return "a granted branch is no member"
    return None


if __name__ == "__main__":
    check_variants(sys.modules[__name__])
