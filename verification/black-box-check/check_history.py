#!/usr/bin/env python3
"""Checks a recorded history and its databases against the promises in docs/concepts/guarantees.md.

It shares no code with Quorate. The exit code is 1 if a promise is violated.
"""

import argparse
import bisect
import json
import sqlite3
import sys
from collections import Counter, defaultdict
from dataclasses import dataclass
from pathlib import Path

OUTCOMES = ("COMMITTED", "ROLLED_BACK")
MAX_BEGIN_US = 2_000_000
MAX_REFUSAL_US = 1_000_000
# Allows for different rates of the recorder's and the coordinators' monotonic clocks.
CLOCK_DRIFT_US = 1_000
# The instance that delays its batches by 4 s cannot apply this many in one window by itself.
MIN_BATCH_COUNT = 10
BATCH_WINDOW_US = 10_000_000


@dataclass(frozen=True)
class Fault:
    """An interval of the fault file. README.md describes the kinds."""

    start_us: int
    end_us: int
    kind: str
    node_id: int | None
    recorder_name: str | None

    def contains_event(self, event):
        return self.start_us <= event["startUs"] and event["endUs"] <= self.end_us


def read_faults(path):
    faults = []
    for line in path.read_text().splitlines():
        fields = line.partition("#")[0].split()
        if fields:
            start_s, end_s, kind, node_id, recorder_name = (fields + [None, None])[:5]
            if kind not in ("no_majority", "minority"):
                raise ValueError(f"{path}: unknown fault kind {kind!r}")
            start_us, end_us = int(float(start_s) * 1e6), int(float(end_s) * 1e6)
            faults.append(Fault(start_us, end_us, kind, node_id and int(node_id), recorder_name))
    return faults


def read_events(directory):
    events = defaultdict(list)
    with open(directory / "history.jsonl") as history:
        for event_type, event in map(json.loads, history):
            events[event_type].append(event)
    return events


def open_databases(directory):
    return {path.stem: sqlite3.connect(path) for path in directory.glob("*.db")}


class History:
    """The events of one recorder by their type, and the faults during its run."""

    def __init__(self, name, events, faults):
        self.name = name
        self.events = events
        self.faults = faults
        (self.load,) = self.events["Load"]
        self.transactions = [t for t in self.events["Transaction"] if t["id"] is not None]
        self.outcomes = {e["transactionId"]: e["outcome"] for e in self.events["FinalOutcome"]}

    def is_committed(self, transaction):
        return self.outcomes.get(transaction["id"]) == "COMMITTED"

    def lacks_majority(self, start_us, end_us):
        """Returns whether this recorder could not reach a majority during part of the interval."""
        return any(
            fault.start_us <= end_us and start_us <= fault.end_us
            for fault in self.faults
            if fault.kind == "no_majority" or fault.recorder_name == self.name
        )


class Record(History):
    """A history and its SQLite databases."""

    def __init__(self, name, events, faults, databases):
        super().__init__(name, events, faults)
        self.databases = databases
        # Maps (database, item id, amount) to the time and the sign of each change by that amount.
        self.changes = defaultdict(list)
        query = "SELECT time_us, item_id, new_quantity - old_quantity FROM audit ORDER BY sequence_number"
        for name, database in self.databases.items():
            for time_us, item_id, delta in database.execute(query):
                self.changes[name, item_id, abs(delta)].append((time_us, 1 if delta > 0 else -1))

    def get_changes(self, write):
        return self.changes.get(get_write_key(write), [])


def get_write_key(write):
    return write["database"], write["itemId"], write["amount"]


def get_sign(write):
    return -1 if write["kind"] == "DEBIT" else 1


def check_outcome_agreement(record, evidence):
    """Every reply equals the outcome after all faults, and no id is issued twice."""
    ids = [t["id"] for t in record.transactions] + [
        p["id"] for p in record.events["Probe"] if p["id"]
    ]
    yield from (f"id {key} was issued twice" for key, count in Counter(ids).items() if count > 1)
    for transaction in record.transactions:
        outcome = record.outcomes.get(transaction["id"])
        reply = transaction["replies"][-1]
        evidence[
            f"{reply['result'] if reply['result'] in OUTCOMES else 'unknown'} -> {outcome}"
        ] += 1
        if outcome not in OUTCOMES or (reply["result"] in OUTCOMES and reply["result"] != outcome):
            yield f"the final outcome is {outcome}: {transaction}"
        steps = transaction["writes"] + transaction["replies"][:-1]
        may_commit = reply["request"] == "commit" and all(step["result"] == "OK" for step in steps)
        if outcome == "COMMITTED" and not may_commit:
            yield f"committed without a request, or with a failed branch: {transaction}"


def check_atomicity(record, evidence):
    """A committed write is applied once. Any other is undone once or absent."""
    unexplained_keys = set(record.changes)
    for transaction in record.transactions:
        for write in transaction["writes"]:
            sign = get_sign(write)
            if record.is_committed(transaction):
                expected_signs = [[sign]]
            else:
                expected_signs = [[sign, -sign]] + ([] if write["result"] == "OK" else [[]])
            signs = [change[1] for change in record.get_changes(write)]
            evidence[f"{write['kind']} {('absent', 'applied', 'undone')[min(len(signs), 2)]}"] += 1
            unexplained_keys.discard(get_write_key(write))
            if signs not in expected_signs:
                yield f"amount {write['amount']} has the changes {signs}: {transaction}"
    yield from (f"no write explains the change {key}" for key in unexplained_keys)


def check_final_rows(record, evidence):
    """The rows equal a replay of the committed writes, and never passed the lower bound."""
    deltas, versions = Counter(), Counter()
    for transaction in record.transactions:
        for write in transaction["writes"]:
            evidence["debits refused at the bound"] += write["result"] == "SQLSTATE_23514"
            if record.is_committed(transaction):
                deltas[write["database"], write["itemId"]] += get_sign(write) * write["amount"]
                versions[write["database"], write["itemId"]] += write["kind"] == "EXCLUSIVE"
    for name, database in record.databases.items():
        for item_id, *row in database.execute("SELECT id, quantity, version FROM item"):
            evidence["rows"] += 1
            expected_row = [
                record.load["initialQuantity"] + deltas[name, item_id],
                versions[name, item_id],
            ]
            if row != expected_row:
                yield f"{name} item {item_id} is {row}, expected {expected_row}"
        for row in database.execute("SELECT * FROM audit WHERE new_quantity < 0"):
            yield f"{name} passed the lower bound: {row}"


def check_try_confirm_cancel(record, evidence):
    """A try is followed by a confirm after a commit, and otherwise by a cancel; never by both."""
    callbacks = defaultdict(list)
    last_replies = {t["id"]: t["replies"][-1] for t in record.transactions}
    for callback in sorted(record.events["Callback"], key=lambda event: event["timeUs"]):
        callbacks[callback["transactionId"]].append(callback["kind"])
        request_us = last_replies[callback["transactionId"]]["startUs"]
        if callback["kind"] == "confirm" and callback["timeUs"] < request_us:
            yield f"a confirm preceded the commit request at {request_us}: {callback}"
    for transaction in record.transactions:
        try_results = [r["result"] for r in transaction["replies"] if r["request"] == "try"]
        if try_results == ["OK"] and "try" not in callbacks.get(transaction["id"], []):
            yield f"a try succeeded without its callback: {transaction}"
    for transaction_id, kinds in callbacks.items():
        expected_kind = "confirm" if record.outcomes[transaction_id] == "COMMITTED" else "cancel"
        evidence[expected_kind] += 1
        if (
            kinds[-1] != expected_kind
            or not set(kinds) <= {"try", expected_kind}
            or kinds.count("try") > 1
        ):
            yield f"transaction {transaction_id} has the callbacks {kinds}, expected {expected_kind}"


def check_timeouts(record, evidence):
    """Without a commit request before the timeout, a transaction is rolled back a second later."""
    for transaction in record.transactions:
        deadline_us = transaction["begins"][-1]["endUs"] + transaction["timeoutMs"] * 1000
        reply = transaction["replies"][-1]
        if reply["request"] != "rollback" and reply["startUs"] > deadline_us + CLOCK_DRIFT_US:
            evidence["abandoned" if reply["request"] == "query" else "late commit requests"] += 1
            if record.is_committed(transaction) or reply["result"] == "UNDECIDED":
                yield f"not rolled back after its timeout: {transaction}"


def get_lock_interval(record, transaction, write):
    """Returns an interval in which the write certainly held its lock or reservation, or None."""
    times_us = [change[0] for change in record.get_changes(write)]
    if not times_us:
        return None
    if record.is_committed(transaction):
        return times_us[0], transaction["replies"][-1]["startUs"]
    return times_us[0], times_us[-1]


def check_lock_exclusion(record, evidence):
    """A write lock overlaps neither another write lock nor a reservation of the same row."""
    intervals = defaultdict(list)
    for transaction in record.transactions:
        for write in transaction["writes"]:
            if interval := get_lock_interval(record, transaction, write):
                is_exclusive = write["kind"] == "EXCLUSIVE"
                intervals[write["database"], write["itemId"]].append(
                    (*interval, is_exclusive, transaction["id"])
                )
    for row, row_intervals in intervals.items():
        last_end_us = last_exclusive_end_us = 0
        for start_us, end_us, is_exclusive, transaction_id in sorted(row_intervals):
            evidence["write locks" if is_exclusive else "reservations"] += 1
            if start_us < (last_end_us if is_exclusive else last_exclusive_end_us):
                yield f"transaction {transaction_id} held {row} at {start_us} together with another"
            evidence["overlapping reservations"] += not is_exclusive and start_us < last_end_us
            last_end_us = max(last_end_us, end_us)
            if is_exclusive:
                last_exclusive_end_us = max(last_exclusive_end_us, end_us)


def check_credit_spending(record, evidence):
    """After each debit, the row still covers the undecided credits of other transactions."""
    credits, debits = defaultdict(list), []
    for transaction in record.transactions:
        for write in transaction["writes"]:
            if interval := get_lock_interval(record, transaction, write):
                if write["kind"] == "CREDIT":
                    row = write["database"], write["itemId"]
                    credits[row].append((*interval, write["amount"], transaction["id"]))
                elif write["kind"] == "DEBIT":
                    debits.append((interval[0], write, transaction["id"]))
    query = "SELECT item_id, old_quantity - new_quantity, new_quantity FROM audit"
    quantities = {
        (name, item_id, amount): quantity
        for name, database in record.databases.items()
        for item_id, amount, quantity in database.execute(query)
    }
    for time_us, write, transaction_id in debits:
        undecided_amount = sum(
            amount
            for start_us, end_us, amount, creditor_id in credits[write["database"], write["itemId"]]
            if start_us < time_us < end_us and creditor_id != transaction_id
        )
        evidence["debits beside an undecided credit"] += undecided_amount > 0
        if quantities[get_write_key(write)] < undecided_amount:
            yield f"transaction {transaction_id} spent an undecided credit: {write}"


def check_fencing(record, evidence):
    """A database that has applied a batch of one term applies none of a lower term."""
    first_ends_us = defaultdict(dict)
    batches = sorted(record.events["Batch"], key=lambda event: event["endUs"])
    for batch in batches:
        if batch["result"] == "Applied":
            first_ends_us[batch["database"]].setdefault(batch["term"], batch["endUs"])
    for batch in batches:
        ends_us = first_ends_us[batch["database"]].items()
        if any(term > batch["term"] and end_us < batch["startUs"] for term, end_us in ends_us):
            evidence[f"batches of a replaced leader: {batch['result']}"] += 1
            if batch["result"] not in ("Fenced", "Failed"):
                yield f"a replaced leader's batch was applied: {batch}"


def check_minority(record, evidence):
    """A minority confirms nothing, and refuses a begin within a second."""
    for fault in (fault for fault in record.faults if fault.kind == "minority"):
        requests = [probe for probe in record.events["Probe"] if probe["nodeId"] == fault.node_id]
        if fault.recorder_name == record.name:
            requests += [begin for t in record.events["Transaction"] for begin in t["begins"]]
            replies = [
                reply
                for t in record.transactions
                for reply in t["replies"]
                if fault.contains_event(reply)
            ]
            evidence["other requests"] += len(replies)
            yield from (
                f"a minority confirmed {r}" for r in replies if r["result"] in ("OK", "COMMITTED")
            )
        for request in filter(fault.contains_event, requests):
            evidence["begins"] += 1
            if request["result"] == "OK":
                yield f"a minority confirmed {request}"
        reaches_minority = fault.recorder_name in (None, record.name)
        for request in requests if reaches_minority else []:
            # The interval is widened at its start to include the requests that were in flight.
            if (
                fault.start_us < request["endUs"]
                and request["startUs"] < fault.end_us - MAX_REFUSAL_US
            ):
                refusal_us = request["endUs"] - request["startUs"]
                evidence["max refusal ms"] = max(evidence["max refusal ms"], refusal_us // 1000)
                if refusal_us > MAX_REFUSAL_US:
                    yield f"refused after {refusal_us} us: {request}"


def check_begin_time(record, evidence):
    """While a majority is reachable, a begin succeeds within two seconds, in every probed group."""
    waits = [
        (
            "client",
            t["arrivalUs"],
            t["begins"][-1]["endUs"] if t["id"] is not None else float("inf"),
        )
        for t in record.events["Transaction"]
    ]
    for group_id in {probe["groupId"] for probe in record.events["Probe"]}:
        successes = (
            p for p in record.events["Probe"] if p["groupId"] == group_id and p["result"] == "OK"
        )
        ends_us = sorted(probe["endUs"] for probe in successes) + [float("inf")]
        for time_us in range(record.load["startUs"], record.load["endUs"] - MAX_BEGIN_US, 10_000):
            waits.append(("group", time_us, ends_us[bisect.bisect(ends_us, time_us)]))
    for kind, start_us, end_us in waits:
        if start_us >= record.load["startUs"] and not record.lacks_majority(
            start_us, start_us + MAX_BEGIN_US
        ):
            evidence[f"max {kind} ms"] = max(
                evidence[f"max {kind} ms"], round((end_us - start_us) / 1000, 0)
            )
            if end_us - start_us > MAX_BEGIN_US:
                yield f"no {kind} begin succeeded within {MAX_BEGIN_US} us after {start_us}"


def is_settled_before(record, transaction, database_name, time_us):
    """Returns whether each change of the transaction in the database preceded time_us."""
    is_committed = record.is_committed(transaction)
    for write in transaction["writes"]:
        changes = record.get_changes(write)
        if write["database"] == database_name and (changes or write["result"] == "OK"):
            expected_count = 1 if is_committed else 2
            if sum(change_us < time_us for change_us, _ in changes) != expected_count:
                return False
    return True


def reports_only_missing_rows(conflict):
    """Returns whether some or all branches had no row in quorate_undo, and nothing else failed."""
    description = conflict["description"].removesuffix(". The phase-two command is applied to those that it has")
    return description.endswith("so it has lost data")


def check_conflicts(record, evidence):
    """No order has a conflict, except that a late duplicate can find its barrier deleted."""
    transactions = {t["id"]: t for t in record.transactions}
    for conflict in record.events["Conflict"]:
        transaction = transactions[conflict["transactionId"]]
        if reports_only_missing_rows(conflict) and is_settled_before(
            record, transaction, conflict["database"], conflict["startUs"]
        ):
            evidence["duplicates of settled orders"] += 1
        else:
            yield f"a phase-two command had a conflict: {conflict}"
    described_batches = {(c["database"], c["startUs"]) for c in record.events["Conflict"]}
    yield from (
        f"a batch had a conflict whose cause is not recorded: {b}"
        for b in record.events["Batch"]
        if b["result"] == "Conflict" and (b["database"], b["startUs"]) not in described_batches
    )


def check_phase_two(record, evidence):
    """No undo record, conflict or lock remains."""
    for name, database in record.databases.items():
        row_count, record_count = database.execute(
            "SELECT count(*), count(payload) FROM quorate_undo"
        ).fetchone()
        evidence["barriers"] += row_count - record_count
        if record_count:
            yield f"{name} has {record_count} undo records"
        results = [
            probe["result"]
            for probe in record.events["FinalLockProbe"]
            if probe["database"] == name
        ]
        if results != ["OK"]:
            yield f"locking every row of {name} returned {results}"
    evidence["batches"] = len(record.events["Batch"])
    yield from check_conflicts(record, evidence)


def check_phase_two_progress(record, evidence):
    """While a majority is reachable, one slow instance does not stall a database's phase two."""
    for name in record.databases:
        batches = (batch for batch in record.events["Batch"] if batch["database"] == name)
        ends_us = sorted(batch["endUs"] for batch in batches if batch["result"] == "Applied")
        last_start_us = record.load["endUs"] - BATCH_WINDOW_US
        for start_us in range(record.load["startUs"], last_start_us, 100_000):
            end_us = start_us + BATCH_WINDOW_US
            if not record.lacks_majority(start_us, end_us):
                evidence["windows"] += 1
                batch_count = bisect.bisect(ends_us, end_us) - bisect.bisect(ends_us, start_us)
                evidence["min batches"] = min(evidence.get("min batches", batch_count), batch_count)
                if batch_count < MIN_BATCH_COUNT:
                    yield f"{name} applied {batch_count} batches from {start_us} to {end_us}"


CHECKS = (
    check_outcome_agreement,
    check_atomicity,
    check_final_rows,
    check_try_confirm_cancel,
    check_timeouts,
    check_lock_exclusion,
    check_credit_spending,
    check_fencing,
    check_minority,
    check_begin_time,
    check_phase_two,
    check_phase_two_progress,
)


def run_checks(checks, record):
    """Prints the result of each check, and returns the number of violations."""
    violation_count = 0
    for check in checks:
        evidence = Counter()
        violations = list(check(record, evidence))
        violation_count += len(violations)
        print(f"{check.__name__}: {len(violations)} violations; {dict(sorted(evidence.items()))}")
        for violation in violations[:3]:
            print(f"  {violation}")
    return violation_count


def parse_arguments(description):
    """Returns the recorder's directory and the faults."""
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("directory", type=Path, help="the output directory of a recorder")
    parser.add_argument("faults", type=Path, help="the fault file")
    arguments = parser.parse_args()
    return arguments.directory, read_faults(arguments.faults)


def exit_with_verdict(checks, record):
    if not any(map(record.is_committed, record.transactions)):
        sys.exit(f"{record.name} has no committed transaction")
    sys.exit(1 if run_checks(checks, record) else 0)


def main():
    directory, faults = parse_arguments(__doc__)
    record = Record(directory.name, read_events(directory), faults, open_databases(directory))
    exit_with_verdict(CHECKS, record)


if __name__ == "__main__":
    main()
