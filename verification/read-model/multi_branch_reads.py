"""Checks that a valid read has seen all or none of the branches of each writer (rule V11).

One writer has two branches, each of which writes row "a", row "b" or both. The second may be
covered, and then sends no request. The reader takes one snapshot, and validates its rows in one or
two requests. Any step may be delayed forever. A variant is a method followed by flags:
  check   a linearizable coordinator check, which may wait for the holders on arrival
  outage  the records in quorate_undo, without the coordinator
"""
import itertools
import sys
from collections import namedtuple

from explorer import check_variants

SAFE_VARIANTS = {"check": "all rules", "check replica": "on a read replica", "outage": "all rules"}
MUTATIONS = {
    "check undo_only": "release 0.4: only an undo makes a read stale",
    "check no_history": "only a waiting request notices a later branch",
    "check no_wait_test": "the history is tested only on arrival",
    "check grant_index": "the history has the index of the later grant, not of the commit",
    "check no_covered": "a covered branch is ignored",
    "check shared_only": "only a key of several branches counts",
    "check no_continuation": "each request of a snapshot is validated on its own",
    "check early_bound": "the bound of the grants precedes the snapshot",
    "check last_grant": "the bound is compared with the writer's last grant",
    "check replica instance_position": "the position does not come from the read replica",
    "outage no_checkpoint": "records are deleted before a new checkpoint is stored",
}

FIRST_GRANT_INDEX = 1

# step_count: 1 and 3 are the grants, 2 and 4 the local commits. Database has the committed branches.
Database = namedtuple("Database", "branch_count has_records checkpoint", defaults=(0, False, 0))
State = namedtuple(
    "State",
    "branches is_covered requests step_count outcome log_index grant_index release_index primary replica"
    " position seen_count request_index is_waiting max_grant_index violation",
    defaults=(0, None, 0, 0, 0, Database(), Database(), None, None, 0, False, None, None))


def create_initial_states(variant):
    return [
        State(branches, is_covered, requests)
        for branches in itertools.product(("a", "b", "ab"), repeat=2)
        for is_covered in (False, True)
        if not is_covered or set(branches[1]) <= set(branches[0])
        for requests in (("a",), ("ab",), ("a", "b"), ("b", "a"))]


def describe_start(state):
    return f"branches write {state.branches}, covered={state.is_covered}, requests read {state.requests}"


def find_violation(state, variant):
    return state.violation


def list_granted_keys(state):
    return set("".join(state.branches[: (state.step_count + 1) // 2]))


def list_writer_steps(state, flags):
    database, next_index = state.primary, state.log_index + 1
    if not state.outcome:
        if state.step_count == 2 and state.is_covered:
            yield "branch 2 is covered", state._replace(step_count=3)
        elif state.step_count in (0, 2):
            yield f"grant at {next_index}", state._replace(
                step_count=state.step_count + 1, log_index=next_index, grant_index=next_index)
        elif state.step_count < 4:
            yield "branch commits locally", state._replace(
                step_count=state.step_count + 1,
                primary=database._replace(branch_count=database.branch_count + 1, has_records=True))
        else:
            yield "commit is decided", state._replace(outcome="commit")
        yield "rollback is undone", state._replace(outcome="undo", primary=database._replace(branch_count=0))
    elif not state.release_index:
        yield f"release at {next_index}", state._replace(log_index=next_index, release_index=next_index)
    elif database.checkpoint >= state.release_index or "no_checkpoint" in flags:
        yield "records are deleted", state._replace(primary=database._replace(has_records=False))
    yield f"checkpoint {state.log_index} is stored", state._replace(
        primary=database._replace(checkpoint=state.log_index))
    if "replica" in flags:
        yield "replica catches up", state._replace(replica=database)


def may_be_intermediate(state, flags, keys):
    """MultiBranchHistory.mayBeIntermediate."""
    index = state.grant_index if "grant_index" in flags else state.release_index
    if state.outcome != "commit" or index <= state.position or "undo_only" in flags:
        return False
    compared_index = state.grant_index if "last_grant" in flags else FIRST_GRANT_INDEX
    if state.max_grant_index is not None and compared_index > state.max_grant_index:
        return False
    if state.is_covered and "no_covered" in flags:
        return False
    first, second = map(set, state.branches)
    shared_keys = first if state.is_covered else first & second
    if "shared_only" in flags:
        return bool(keys & shared_keys)
    is_continuation = state.request_index > 0 and "no_continuation" not in flags
    return is_continuation + len(keys & (first | second)) + len(keys & shared_keys) >= 2


def accept_request(state):
    if state.request_index + 1 < len(state.requests):
        return "request is valid", state._replace(request_index=state.request_index + 1, is_waiting=False)
    rows = set("".join(state.requests))
    saw_write = any(rows & set(keys) for keys in state.branches[: state.seen_count])
    missed_write = any(rows & set(keys) for keys in state.branches[state.seen_count :])
    violation = None
    if saw_write and state.outcome != "commit":
        violation = "the result has an undecided or undone write"
    elif saw_write and missed_write:
        violation = "the result has half of a committed transaction"
    return "read is valid", state._replace(request_index=len(state.requests), violation=violation)


def list_reader_steps(state, flags):
    database = state.replica if "replica" in flags else state.primary
    if state.position is None:
        uses_checkpoint = "outage" in flags or "replica" in flags and "instance_position" not in flags
        position = database.checkpoint if uses_checkpoint else state.log_index
        yield f"read takes position {position}", state._replace(position=position)
    elif state.seen_count is None:
        yield f"read sees {database.branch_count} branches", state._replace(seen_count=database.branch_count)
    elif state.request_index < len(state.requests):
        keys = set(state.requests[state.request_index])
        matches_writer = bool(keys & list_granted_keys(state))
        if state.max_grant_index is None and "outage" not in flags:
            bound = state.position if "early_bound" in flags else state.log_index
            yield f"a check bounds the grants at {bound}", state._replace(max_grant_index=bound)
        if "outage" in flags:
            recorded_keys = set("".join(state.branches[: state.step_count // 2]))
            if database.checkpoint == state.position and not (database.has_records and keys & recorded_keys):
                yield accept_request(state)
        elif matches_writer and not state.release_index:
            yield "request waits", state._replace(is_waiting=True)
        elif not (matches_writer and state.outcome == "undo" and state.release_index > state.position):
            is_tested = ("no_wait_test" if state.is_waiting else "no_history") not in flags
            if not (matches_writer and is_tested and may_be_intermediate(state, flags, keys)):
                yield accept_request(state)


def list_steps(state, variant):
    flags = frozenset(variant.split())
    yield from list_writer_steps(state, flags)
    yield from list_reader_steps(state, flags)


if __name__ == "__main__":
    check_variants(sys.modules[__name__])
