#!/usr/bin/env python3
"""Checks a history of `record --jpa` against the promises in docs/concepts/guarantees.md.

It shares no code with Quorate. The exit code is 1 if a promise is violated.
"""

from collections import Counter, defaultdict
from itertools import accumulate, pairwise

import check_history

ACCOUNT_TABLES = ("versioned_account", "locked_account", "plain_account")
AMPLE_STOCK_ID = 0
INITIAL_WRITE_ID = 0


class Record(check_history.History):
    """A history that ends with the rows of its databases."""

    def __init__(self, name, events, faults):
        super().__init__(name, events, faults)
        self.writes = {write["id"]: write for t in self.transactions for write in t["writes"]}
        self.writers = {write["id"]: t for t in self.transactions for write in t["writes"]}
        self.final_rows = {
            (row["database"], row["table"], row["columns"]["id"]): row["columns"]
            for row in events["FinalRow"]
        }
        # Maps a row key to the committed writes that changed it, in the order of the local commits.
        self.committed_writes = defaultdict(list)
        for write in sorted(self.writes.values(), key=lambda write: write["endUs"]):
            if self.is_write_committed(write) and write["rowCount"]:
                self.committed_writes[get_row_key(write)].append(write)

    def is_write_committed(self, write):
        return self.is_committed(self.writers[write["id"]])

    def get_commit_request_us(self, write):
        return self.writers[write["id"]]["replies"][-1]["startUs"]

    def list_row_keys(self, *tables):
        keys = self.final_rows.keys() | map(get_row_key, self.writes.values())
        return [key for key in keys if key[1] in tables]

    def get_state_after(self, write):
        """Returns the balance and the write id that the write stored; for None, the initial ones."""
        if write is None:
            return self.load["initialQuantity"], INITIAL_WRITE_ID
        return write["readState"]["balance"] + write["delta"], write["id"]


def get_row_key(write):
    return write["database"], write["table"], write["rowId"]


def get_state_before(write):
    return write["readState"]["balance"], write["readState"]["writeId"]


def check_accounts(record, evidence):
    """An account ends with its last committed write. With a version or a lock, none is lost."""
    for key in record.list_row_keys(*ACCOUNT_TABLES):
        writes = [None] + record.committed_writes[key]
        for previous, write in pairwise(writes):
            evidence[write["kind"]] += 1
            is_repeated = previous and record.writers[previous["id"]] is record.writers[write["id"]]
            evidence["second branches on a row"] += bool(is_repeated)
            if get_state_before(write) != record.get_state_after(previous):
                if write["kind"] == "UNVERSIONED" and not is_repeated:
                    evidence["lost updates without a version or a lock"] += 1
                else:
                    yield f"{write} did not read the preceding committed write {previous}"
        row = record.final_rows.get(key, {})
        if (row.get("balance"), row.get("write_id")) != record.get_state_after(writes[-1]):
            yield f"{key} is {row}, but its last committed write is {writes[-1]}"


def check_reads(record, evidence):
    """A read returns a stored state, and no branch commits after reading another's undone write."""
    for write in (write for write in record.writes.values() if write["readState"]):
        source = record.writes.get(write["readState"]["writeId"])
        if (source and get_row_key(source) != get_row_key(write)) or (
            get_state_before(write) != record.get_state_after(source)
        ):
            yield f"{write} read a state that no write stored"
        elif source and record.writers[source["id"]] is not record.writers[write["id"]]:
            if not record.is_write_committed(source):
                evidence[f"{write['kind']} after reading an undone write"] += 1
                if write["result"] == "OK" or write["kind"] == "PESSIMISTIC":
                    yield f"{write} is based on the undone write {source}"


def check_versions(record, evidence):
    """No version of a row is updated twice, even if the first update was undone."""
    update_counts = Counter()
    for write in record.writes.values():
        evidence["optimistic lock failures"] += write["result"] == "OPTIMISTIC_LOCK_FAILURE"
        if write["table"] == "versioned_account" and write["result"] == "OK":
            evidence["committed" if record.is_write_committed(write) else "undone"] += 1
            update_counts[get_row_key(write), write["readState"]["version"]] += 1
    yield from (f"{key} was updated twice" for key, count in update_counts.items() if count > 1)


def check_ledger(record, evidence):
    """Exactly the committed inserts remain, under their returned keys, less the committed deletes."""
    expected_rows = {}
    writes = [write for write in record.writes.values() if write["result"] == "OK"]
    for write in (write for write in writes if write["entryId"] is not None):
        evidence["inserts" if record.is_write_committed(write) else "undone inserts"] += 1
        key = write["database"], "ledger_entry", write["entryId"]
        if record.is_write_committed(write):
            if key in expected_rows:
                yield f"{key} was returned to two committed inserts"
            row = {"id": write["entryId"], "write_id": write["id"]}
            expected_rows[key] = None if record.committed_writes[key] else row
    for write in (write for write in writes if write["kind"] == "DELETE"):
        if record.is_write_committed(write):
            evidence["deletes" if write["rowCount"] else "reads of a deleted row"] += 1
            delete_count = len(record.committed_writes[get_row_key(write)])
            if delete_count != 1:
                yield f"the row of {write} has {delete_count} committed deletes"
        else:
            evidence["undone deletes"] += write["rowCount"]
    for key in expected_rows.keys() | record.list_row_keys("ledger_entry"):
        if record.final_rows.get(key) != expected_rows.get(key):
            yield f"{key} is {record.final_rows.get(key)}, expected {expected_rows.get(key)}"


def check_stock(record, evidence):
    """A quantity is the sum of its committed changes, and no debit spent an undecided credit."""
    for write in (write for write in record.writes.values() if write["table"] == "stock"):
        if write["result"] == "SQLSTATE_23514" or (write["result"], write["rowCount"]) == ("OK", 0):
            evidence["refused at the bound"] += 1
            if write["rowId"] == AMPLE_STOCK_ID or write["kind"] == "CREDIT":
                yield f"{write} was refused above the bound"
        elif write["result"] == "OK":
            evidence[write["kind"] if record.is_write_committed(write) else "rolled back"] += 1
    for key in record.list_row_keys("stock"):
        changes = sorted(
            (record.get_commit_request_us(w) if w["kind"] == "CREDIT" else w["endUs"], w["delta"])
            for w in record.committed_writes[key]
        )
        initial_quantity = record.load["initialQuantity"] if key[2] == AMPLE_STOCK_ID else 0
        quantities = list(accumulate((delta for _, delta in changes), initial=initial_quantity))
        if min(quantities) < 0:
            yield f"{key} was oversold by {-min(quantities)}"
        if record.final_rows.get(key, {}).get("quantity") != quantities[-1]:
            yield f"{key} is {record.final_rows.get(key)}, expected the quantity {quantities[-1]}"


def check_lock_exclusion(record, evidence):
    """No branch writes an account between a committed write of it and that one's commit request."""
    branches = defaultdict(list)
    for write in sorted(record.writes.values(), key=lambda write: write["endUs"]):
        if write["table"] in ACCOUNT_TABLES and write["result"] == "OK":
            branches[get_row_key(write)].append(write)
    for writes in branches.values():
        holder = None
        for write in writes:
            evidence["write locks"] += 1
            if holder and record.writers[holder["id"]] is not record.writers[write["id"]]:
                release_us = record.get_commit_request_us(holder)
                evidence["contended"] += write["startUs"] < release_us
                # A rolled-back branch may have been undone before its local commit returned.
                is_later = record.is_write_committed(write) or write["startUs"] > holder["endUs"]
                if is_later and write["endUs"] < release_us:
                    yield f"{write} committed locally while {holder} held the lock"
            if record.is_write_committed(write):
                holder = write


def is_delayed_duplicate(record, conflict):
    """Returns whether another batch had applied the order before the delayed one ended."""
    batches = [b for b in record.events["AppliedOrders"] if b["database"] == conflict["database"]]
    start_us = conflict["startUs"]
    end_us = next((b["endUs"] for b in batches if b["startUs"] == start_us), start_us)
    return conflict["delayMs"] and any(
        b["endUs"] < end_us and conflict["transactionId"] in b["transactionIds"] for b in batches
    )


def check_phase_two(record, evidence):
    """No undo record or lock remains. Only a delayed duplicate, without a record, has a conflict."""
    for name in {key[0] for key in record.final_rows}:
        counts = [e["recordCount"] for e in record.events["FinalUndoRecords"] if e["database"] == name]
        if counts != [0]:
            yield f"{name} has {counts} undo records"
        results = [e["result"] for e in record.events["FinalLockProbe"] if e["database"] == name]
        if results != ["OK"]:
            yield f"locking every row of {name} returned {results}"
    evidence["batches"] = len(record.events["Batch"])
    evidence["database crashes"] = len(record.events["DatabaseCrash"])
    for conflict in record.events["Conflict"]:
        is_duplicate = is_delayed_duplicate(record, conflict)
        if is_duplicate and check_history.reports_only_missing_rows(conflict):
            evidence["delayed duplicates"] += 1
        else:
            yield f"a phase-two command had a conflict: {conflict}"


CHECKS = (
    check_history.check_outcome_agreement,
    check_accounts,
    check_reads,
    check_versions,
    check_ledger,
    check_stock,
    check_history.check_timeouts,
    check_lock_exclusion,
    check_history.check_fencing,
    check_history.check_minority,
    check_history.check_begin_time,
    check_phase_two,
)


def main():
    directory, faults = check_history.parse_arguments(__doc__)
    record = Record(directory.name, check_history.read_events(directory), faults)
    check_history.exit_with_verdict(CHECKS, record)


if __name__ == "__main__":
    main()
