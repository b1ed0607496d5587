#!/usr/bin/env python3
"""Prints the stages of a branch. Usage: summarize_trace.py RESULT_DIRECTORY FROM_S TO_S. Each stage is a difference on one clock."""
import collections
import gzip
import statistics
import sys
from pathlib import Path

result_directory, from_s, to_s = Path(sys.argv[1]), int(sys.argv[2]), int(sys.argv[3])
variant, variant_count = map(int, sys.argv[4:6]) if len(sys.argv) > 4 else (0, 1)
calls, services, leaders = collections.defaultdict(dict), {}, collections.defaultdict(list)
for path in result_directory.glob("*/trace.gz"):
    current = {}
    for line in gzip.open(path, "rt"):
        if len(line.split()) != 4:
            continue
        transaction_id, stage, time_us, detail = line.split()
        time_ms = int(time_us) / 1000
        if stage in "AZ":
            calls[transaction_id, detail][stage] = time_ms
        elif stage == "B":
            current[transaction_id] = services[transaction_id, detail] = {"B": time_ms, "host": path.parent.name, "count": 0}
        elif stage == "P":
            current[transaction_id] = {"P": time_ms, "leader": path.parent.name, "count": 0}
            leaders[transaction_id].append(current[transaction_id])
        elif transaction_id in current:
            current[transaction_id].setdefault(stage, time_ms)
            current[transaction_id]["count"] += stage == "D"
start_ms = min(call["A"] for call in calls.values() if "A" in call)
branch_counts = collections.Counter(key[0] for key in calls)
rows = []
for key, call in calls.items():
    marks = {**call, **services.get(key, {})}
    if set("ABCDEFGHZ") <= marks.keys() and marks["count"] == 1 and len(leaders[key[0]]) == branch_counts[key[0]] and from_s <= (marks["A"] - start_ms) / 1000 <= to_s:
        marks = {**sorted(leaders[key[0]], key=lambda visit: visit["P"])[int(key[1])], **marks}
        if "Q" not in marks or marks["A"] // 10_000 % variant_count != variant or (variant_count > 1 and marks["A"] % 10_000 < 2_000):
            continue
        span = lambda first, last: marks.get(last, marks[first]) - marks[first]
        leader, leader_ms = marks["leader"], span("P", "Q")
        rows.append((marks["host"], leader, {
            "the call and its response": span("A", "Z") - span("B", "H"), "the service's queue": span("B", "C"),
            "until the acquire": span("C", "D"), "the client's queue and window": span("D", "E"), "the wait for the frame": span("E", "F"),
            "to the leader and back": span("F", "G") - leader_ms, "in the leader": leader_ms,
            "  until the entry is applied": span("P", "L"), "  until it is enlisted": span("P", "M"),
            "  the held reply": leader_ms - max(span("P", "L"), span("P", "M")),
            "after the grant": span("G", "H"), "branch": span("A", "Z")}))
rows.sort(key=lambda row: row[2]["branch"])
print(f"{len(rows)} branches; ms: mean, p50, p90, p99, mean of the slowest 1% of branches")
for name in rows[0][2]:
    values = sorted(row[2][name] for row in rows)
    print(f"{name:32} {statistics.mean(values):7.2f}", *(f"{values[len(values) * share // 100]:7.2f}" for share in (50, 90, 99)),
          f"{statistics.mean(row[2][name] for row in rows[-len(rows) // 100:]):7.2f}")
for column in (0, 1):
    for host in sorted({row[column] for row in rows}, key=lambda name: (len(name), name)):
        selected = [row[2] for row in rows if row[column] == host]
        print(f"{host:7} {len(selected):6} slowest {sum(row[column] == host for row in rows[-len(rows) // 100:]):4} |",
              *(f"{statistics.mean(row[name] for row in selected):6.1f}" for name in selected[0]))
