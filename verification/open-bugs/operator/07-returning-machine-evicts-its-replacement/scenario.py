"""A machine that was taken for gone returns, while its replacement with the same node id runs at another address."""
from faults import *


def count_membership_changes():
    return sum(open(path).read().count("changes to members") for path in glob.glob(get_path("node-*.log")))


def run_test():
    cluster = Cluster(3, 3)
    load = MemoryLoad(cluster, resources=3)
    load.send_command("stream", rate=100)
    previous_process = cluster.nodes.pop(3)
    previous_process.send_signal(signal.SIGSTOP)

    # docs/operations/runbooks.md, "A node is down": "Start a new machine with the same id and an empty directory".
    cluster.ports["3-new"] = find_free_port()
    with open(cluster.get_node_file("3-new"), "w") as file:
        file.write(open(cluster.get_node_file(3)).read().replace(f":{cluster.ports[3]}", f":{cluster.ports['3-new']}").replace("node-3", "node-3-new"))
    cluster.start_nodes("3-new")
    cluster.wait_for_health()
    if not IS_CONTROL:
        previous_process.send_signal(signal.SIGCONT)
    time.sleep(10)
    change_count = count_membership_changes()
    time.sleep(10)
    print("Membership changes in 10 s without a fault:", count_membership_changes() - change_count, "; status:", cluster.get_health())

    failure_counts = []
    for node_id in (1, 2):
        cluster.stop_nodes(node_id, signal_number=signal.SIGKILL)
        time.sleep(8)
        load.send_command("statistics")
        time.sleep(6)
        counts = load.send_command("statistics")
        failure_counts.append(sum(count for name, count in counts.items() if name.startswith(("load.begin_", "load.acquire_", "load.decide_"))))
        print(f"8 to 14 s after the kill of node {node_id}: {counts}; status: {cluster.get_health()}")
        cluster.start_nodes(node_id)
        time.sleep(10)
    print("Expected: with one of three nodes down, the cluster serves")
    print("Actual:", failure_counts, "of 600 transactions fail")
    return max(failure_counts) < 100


run_scenario(run_test)
