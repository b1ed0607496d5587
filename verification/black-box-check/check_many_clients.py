#!/usr/bin/env python3
"""Checks the output of ManyClients.java against the two time bounds in docs/concepts/guarantees.md.

The exit code is 1 if a bound is violated.
"""

import argparse
import sys
from pathlib import Path
from typing import NamedTuple

from check_history import MAX_BEGIN_US, MAX_REFUSAL_US, read_faults, run_checks

# The recorder's warm-up, whose begins check_history.py does not judge either.
WARM_UP_US = 10_000_000


class Attempt(NamedTuple):
    arrival_us: int
    start_us: int
    end_us: int
    is_successful: bool


class Record:
    """The attempts of one process, and the faults during which it could reach no majority."""

    def __init__(self, path, faults):
        self.outages = [
            fault
            for fault in faults
            if fault.kind == "no_majority" or fault.recorder_name == path.stem
        ]
        with open(path) as lines:
            attempts = [
                Attempt(*(1000 * int(time_ms) for time_ms in fields[:3]), fields[3] == "OK")
                for fields in map(str.split, lines)
            ]
        start_us = min(attempt.arrival_us for attempt in attempts) + WARM_UP_US
        self.attempts = [attempt for attempt in attempts if attempt.arrival_us >= start_us]


def check_begin_time(record, evidence):
    """No caller is still waiting after two seconds in which a majority was reachable."""
    for attempt in record.attempts:
        evidence["begins"] += attempt.is_successful
        start_us, wait_us = attempt.arrival_us, 0
        for outage in record.outages:
            if outage.start_us <= attempt.end_us and start_us <= outage.end_us:
                wait_us = max(wait_us, outage.start_us - start_us)
                start_us = outage.end_us
        wait_us = max(wait_us, attempt.end_us - start_us)
        evidence["max client ms"] = max(evidence["max client ms"], wait_us // 1000)
        if wait_us > MAX_BEGIN_US:
            yield f"waited {wait_us} us while a majority was reachable: {attempt}"


def check_minority(record, evidence):
    """A minority confirms no begin, and refuses it within a second."""
    for fault in (outage for outage in record.outages if outage.kind == "minority"):
        for attempt in record.attempts:
            if attempt.end_us < fault.start_us or fault.end_us < attempt.start_us:
                continue
            if fault.start_us <= attempt.start_us and attempt.end_us <= fault.end_us:
                evidence["begins"] += 1
                if attempt.is_successful:
                    yield f"a minority confirmed {attempt}"
            if not attempt.is_successful or attempt.start_us < fault.end_us - MAX_REFUSAL_US:
                refusal_us = attempt.end_us - attempt.start_us
                evidence["max refusal ms"] = max(evidence["max refusal ms"], refusal_us // 1000)
                if refusal_us > MAX_REFUSAL_US:
                    yield f"refused after {refusal_us} us: {attempt}"


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("attempts", type=Path, help="the NAME.txt that ManyClients wrote")
    parser.add_argument("faults", type=Path, help="the fault file")
    arguments = parser.parse_args()
    faults = sorted(read_faults(arguments.faults), key=lambda fault: fault.start_us)
    record = Record(arguments.attempts, faults)
    if not any(attempt.is_successful for attempt in record.attempts):
        sys.exit(f"{arguments.attempts} has no successful begin")
    sys.exit(1 if run_checks((check_minority, check_begin_time), record) else 0)


if __name__ == "__main__":
    main()
