#!/usr/bin/env python3
"""Tests the checks: each must report a deliberate corruption of a record that it has passed.

The files stay unchanged. The exit code is 1 if a corruption is missed, or a check has none.
"""

import math
import pickle
import sqlite3
import sys
from collections import Counter
from itertools import pairwise

import check_history as sqlite
import check_jpa_history as jpa

# Pairs of a check and a function that corrupts the events, faults or databases of a record.
CORRUPTIONS = []


def expect_violation(*checks):
    def register_corruption(corruption):
        CORRUPTIONS.extend((check, corruption) for check in checks)
        return corruption

    return register_corruption


def find_event(events, **fields):
    return next(event for event in events if fields.items() <= event.items())


def find_write(record, kind, is_committed):
    """Returns the last successful write of that kind and outcome, after its transaction."""
    return next(
        (transaction, write)
        for transaction in reversed(record.transactions)
        for write in transaction["writes"]
        if (write["kind"], write["result"], write.get("rowCount", 1)) == (kind, "OK", 1)
        and record.is_committed(transaction) == is_committed
    )


def find_consecutive_writes(record, table):
    """Returns committed JPA writes of one row by two transactions."""
    return next(
        (first, second)
        for key in record.list_row_keys(table)
        for first, second in pairwise(record.committed_writes[key])
        if record.writers[first["id"]] is not record.writers[second["id"]]
    )


def change_audit_row(record, write, sign, statement):
    record.databases[write["database"]].execute(
        f"{statement} WHERE new_quantity - old_quantity = ?", [sign * write["amount"]]
    )


def add_conflict(record, start_us, description, delay_ms):
    transaction, write = find_write(record, "DEBIT", is_committed=False)
    record.events["Conflict"].append(
        {
            "database": write["database"],
            "transactionId": transaction["id"],
            "startUs": start_us,
            "delayMs": delay_ms,
            "description": description,
        }
    )


@expect_violation(sqlite.check_outcome_agreement)
def reverse_final_outcome(record):
    transaction = next(t for t in record.transactions if t["replies"][-1]["result"] == "COMMITTED")
    outcome = find_event(record.events["FinalOutcome"], transactionId=transaction["id"])
    outcome["outcome"] = "ROLLED_BACK"


@expect_violation(sqlite.check_outcome_agreement)
def fail_committed_branch(record):
    find_write(record, "DEBIT", is_committed=True)[1]["result"] = "SQLSTATE_40001"


@expect_violation(sqlite.check_timeouts)
def commit_abandoned_transaction(record):
    transaction = find_event(record.transactions, script="ABANDON")
    outcome = find_event(record.events["FinalOutcome"], transactionId=transaction["id"])
    outcome["outcome"] = "COMMITTED"


@expect_violation(sqlite.check_fencing)
def apply_batch_of_lower_term(record):
    batch = find_event(record.events["Batch"], result="Applied")
    changes = {"term": batch["term"] - 1, "startUs": batch["endUs"] + 1}
    record.events["Batch"].append(batch | changes)


@expect_violation(sqlite.check_minority)
def confirm_begin_in_minority(record):
    probe = find_event(record.events["Probe"], result="OK")
    record.faults[:] = [
        sqlite.Fault(probe["startUs"], probe["endUs"], "minority", probe["nodeId"], None)
    ]


@expect_violation(sqlite.check_minority)
def delay_refusal(record):
    probe = find_event(record.events["Probe"], result="REDIRECT")
    probe.update(startUs=0, endUs=sqlite.MAX_REFUSAL_US + 1)
    record.faults[:] = [sqlite.Fault(0, probe["endUs"], "minority", probe["nodeId"], None)]


@expect_violation(sqlite.check_begin_time)
def delay_begin(record):
    transaction = next(
        t
        for t in reversed(record.transactions)
        if t["arrivalUs"] >= record.load["startUs"]
        and not record.lacks_majority(t["arrivalUs"], t["arrivalUs"] + sqlite.MAX_BEGIN_US)
    )
    transaction["begins"][-1]["endUs"] = transaction["arrivalUs"] + sqlite.MAX_BEGIN_US + 1


@expect_violation(sqlite.check_phase_two, jpa.check_phase_two)
def leave_lock(record):
    record.events["FinalLockProbe"][0]["result"] = "LOCK_WAIT_TIMEOUT"


@expect_violation(sqlite.check_phase_two, jpa.check_phase_two)
def report_changed_row(record):
    add_conflict(record, math.inf, "The row has changed", delay_ms=4000)


@expect_violation(sqlite.check_phase_two, jpa.check_phase_two)
def report_missing_record_before_undo(record):
    add_conflict(record, 0, "so it has lost data", delay_ms=0)


@expect_violation(sqlite.check_phase_two, jpa.check_phase_two)
def report_partial_loss_before_undo(record):
    description = "so it has lost data. The phase-two command is applied to those that it has"
    add_conflict(record, 0, description, delay_ms=4000)


@expect_violation(sqlite.check_phase_two, jpa.check_phase_two)
def report_partial_loss_with_changed_row(record):
    description = "so it has lost data. The others have a conflict. The row has changed"
    add_conflict(record, math.inf, description, delay_ms=4000)


@expect_violation(sqlite.check_phase_two)
def report_conflict_without_cause(record):
    find_event(record.events["Batch"], result="Applied")["result"] = "Conflict"


@expect_violation(sqlite.check_phase_two_progress)
def stall_phase_two(record):
    name = next(iter(record.databases))
    start_us = record.load["endUs"] - sqlite.BATCH_WINDOW_US - 1_000_000
    record.events["Batch"] = [
        b for b in record.events["Batch"] if b["database"] != name or b["endUs"] < start_us
    ]


@expect_violation(sqlite.check_atomicity)
def delete_undo(record):
    _, write = find_write(record, "DEBIT", is_committed=False)
    change_audit_row(record, write, 1, "DELETE FROM audit")


@expect_violation(sqlite.check_atomicity)
def delete_undo_of_credit(record):
    _, write = find_write(record, "CREDIT", is_committed=False)
    change_audit_row(record, write, -1, "DELETE FROM audit")


@expect_violation(sqlite.check_lock_exclusion)
def apply_credit_before_its_lock(record):
    """The credit then overlaps the lock of an earlier exclusive write of its row."""
    committed = list(filter(record.is_committed, record.transactions))
    exclusive_rows = {
        (write["database"], write["itemId"])
        for transaction in committed[: len(committed) // 2]
        for write in transaction["writes"]
        if write["kind"] == "EXCLUSIVE"
    }
    write = next(
        write
        for transaction in reversed(committed)
        for write in transaction["writes"]
        if write["kind"] == "CREDIT" and (write["database"], write["itemId"]) in exclusive_rows
    )
    change_audit_row(record, write, 1, "UPDATE audit SET time_us = 0")


@expect_violation(sqlite.check_credit_spending)
def spend_undecided_credit(record):
    writes = [
        (transaction, write)
        for transaction in filter(record.is_committed, record.transactions)
        for write in transaction["writes"]
        if write["itemId"] == 0
    ]
    creditor, credit, debit = next(
        (creditor, credit, debit)
        for creditor, credit in writes
        for debtor, debit in writes
        if (credit["kind"], debit["kind"]) == ("CREDIT", "DEBIT")
        and credit["database"] == debit["database"]
        and creditor is not debtor
    )
    creditor["replies"][-1]["startUs"] = math.inf
    change_audit_row(record, credit, 1, "UPDATE audit SET time_us = 0")
    change_audit_row(
        record, debit, -1, "UPDATE audit SET old_quantity = old_quantity - new_quantity, new_quantity = 0"
    )


@expect_violation(sqlite.check_final_rows)
def change_final_item(record):
    next(iter(record.databases.values())).execute("UPDATE item SET version = -1 WHERE id = 0")


@expect_violation(sqlite.check_try_confirm_cancel)
def cancel_confirmed_action(record):
    callback = find_event(record.events["Callback"], kind="confirm")
    record.events["Callback"].append(callback | {"kind": "cancel"})


@expect_violation(sqlite.check_lock_exclusion)
def hold_hot_lock_until_end(record):
    transaction = next(
        t
        for t in filter(record.is_committed, record.transactions)
        if any((write["kind"], write["itemId"]) == ("EXCLUSIVE", 0) for write in t["writes"])
    )
    transaction["replies"][-1]["startUs"] = record.load["endUs"]


@expect_violation(jpa.check_accounts)
def lose_locked_update(record):
    first, second = find_consecutive_writes(record, "locked_account")
    second["delta"] += second["readState"]["balance"] - first["readState"]["balance"]
    second["readState"] = first["readState"]


@expect_violation(jpa.check_accounts)
def skip_undo_of_account(record):
    _, write = find_write(record, "UNVERSIONED", is_committed=False)
    row = record.final_rows[jpa.get_row_key(write)]
    row["balance"], row["write_id"] = record.get_state_after(write)


@expect_violation(jpa.check_reads)
def base_write_on_undone_write(record):
    _, source = find_write(record, "UNVERSIONED", is_committed=False)
    _, write = find_write(record, "UNVERSIONED", is_committed=True)
    write.update(database=source["database"], rowId=source["rowId"])
    write["readState"]["balance"], write["readState"]["writeId"] = record.get_state_after(source)


@expect_violation(jpa.check_versions)
def reuse_version(record):
    first, second = find_consecutive_writes(record, "versioned_account")
    second["readState"]["version"] = first["readState"]["version"]


@expect_violation(jpa.check_ledger)
def lose_committed_insert(record):
    record.events["FinalRow"].remove(find_event(record.events["FinalRow"], table="ledger_entry"))


@expect_violation(jpa.check_ledger)
def skip_undo_of_insert(record):
    _, write = find_write(record, "OPTIMISTIC", is_committed=False)
    columns = {"id": write["entryId"], "write_id": write["id"]}
    row = {"database": write["database"], "table": "ledger_entry", "columns": columns}
    record.events["FinalRow"].append(row)


@expect_violation(jpa.check_stock)
def apply_debit_twice(record):
    _, write = find_write(record, "DEBIT", is_committed=True)
    record.final_rows[jpa.get_row_key(write)]["quantity"] += write["delta"]


@expect_violation(jpa.check_stock)
def debit_before_credit(record):
    key = jpa.get_row_key(find_write(record, "CREDIT", is_committed=True)[1])
    find_event(record.committed_writes[key], kind="DEBIT")["endUs"] = 0


@expect_violation(jpa.check_lock_exclusion)
def request_commit_after_next_write(record):
    first, second = find_consecutive_writes(record, "plain_account")
    record.writers[first["id"]]["replies"][-1]["startUs"] = second["endUs"] + 1


@expect_violation(jpa.check_phase_two)
def leave_undo_record(record):
    record.events["FinalUndoRecords"][0]["recordCount"] = 1


def copy_database(database):
    copy = sqlite3.connect(":memory:")
    database.backup(copy)
    copy.execute("DROP TRIGGER audit_item")
    return copy


def main():
    directory, faults = sqlite.parse_arguments(__doc__)
    events = pickle.dumps(sqlite.read_events(directory))
    databases = sqlite.open_databases(directory)

    def create_record(*arguments):
        return sqlite.Record(*arguments) if databases else jpa.Record(*arguments[:-1])

    def check_detection(check, evidence):
        for corruption in (corruption for target, corruption in CORRUPTIONS if target is check):
            copies = {name: copy_database(database) for name, database in databases.items()}
            arguments = directory.name, pickle.loads(events), list(faults), copies
            corruption(create_record(*arguments))
            evidence[check.__name__] += 1
            if not any(check(create_record(*arguments), Counter())):
                yield f"{check.__name__} missed {corruption.__name__}"
        if not evidence[check.__name__]:
            yield f"{check.__name__} has no corruption"

    def check_corruptions(checks, evidence):
        for check in checks:
            yield from check_detection(check, evidence)

    checks = sqlite.CHECKS if databases else jpa.CHECKS
    sys.exit(1 if sqlite.run_checks([check_corruptions], checks) else 0)


if __name__ == "__main__":
    main()
