"""Moves a resource whose backlog is below the limit of 8 MiB, while each node can send RATE_MBIT."""
from faults import *

RATE_MBIT, BACKLOG_COUNT = int(os.environ.get("RATE_MBIT", 100)), 450_000


def run_test():
    cluster = Cluster(3, 3)
    load = MemoryLoad(cluster, resources=6)
    load.send_command("fail", first_resource=0)
    if not IS_CONTROL:
        load.send_command("stream", name="backlog", rate=15000, max_active=2000, first_resource=0, resource_count=1)
        wait_until(lambda: load.send_command("statistics")["unsettled"] >= BACKLOG_COUNT, 150)
        load.send_command("stream", name="backlog", rate=0)
    time.sleep(4)
    limit_node_bandwidth(cluster, RATE_MBIT)
    load.send_command("stream", name="unrelated", rate=200, first_resource=1)
    time.sleep(2)
    load.send_command("statistics")
    time.sleep(5)
    list_terms = lambda: [(group["term"], group["leader_node_id"]) for group in cluster.get_status()["groups"]]
    count_failures = lambda counts: sum(count for name, count in counts.items() if name.startswith(("unrelated.begin_", "unrelated.acquire_", "unrelated.decide_")))
    counts, groups = load.send_command("statistics"), cluster.get_status()["groups"]
    print("Before the move:", counts, "terms and leaders", list_terms())
    assert count_failures(counts) == 0 and counts["unrelated.max_ms"] < 1000, "the machine is too busy for this test"

    source_id = cluster.find_group_id("database-0")
    target_id = next(group["group_id"] for group in groups if group["leader_node_id"] != groups[source_id]["leader_node_id"])
    cluster.print_command("resources", "move", "database-0", target_id)
    time.sleep(8)
    counts = load.send_command("statistics")
    print("During the move:", counts, "terms and leaders", list_terms())
    print("Expected: transactions on the other five resources take under 2 s, and fewer than 400 (2 s of arrivals) fail")
    print(f"Actual: the slowest takes {counts['unrelated.max_ms']} ms, and {count_failures(counts)} fail")
    return counts["unrelated.max_ms"] < 2000 and count_failures(counts) < 400


run_scenario(run_test)
