"""As raft/03, but stock is unavailable from the volume snapshot on, so only wallet witnesses the loss. --control omits the restore."""
from services import *

RESOURCE_NAMES = ["wallet", "stock"]
LEADER_CHANGE_COUNT = 4


def get_group_status(cluster):
    return cluster.get_status()["groups"][0]


def restore_volumes(cluster, is_control):
    create_volumes(cluster)
    for name in RESOURCE_NAMES:
        create_database(cluster, name)
    cluster.start_all_nodes()
    assert cluster.wait_until_replicated(120)
    service = Service(cluster)
    for name in RESOURCE_NAMES:
        service.require_success(f"open {name}")
    transaction_id = service.require_success("begin", attempt_count=10)
    for name in RESOURCE_NAMES:
        service.require_success(f"write {name} UPDATE item SET amount = 99 WHERE id = 1")
    time.sleep(2)
    with contextlib.closing(sqlite3.connect(cluster.directory / "stock.db", timeout=10, isolation_level=None)) as blocker:
        blocker.execute("BEGIN IMMEDIATE")  # Stops phase two in stock, as a database outage does.
        time.sleep(0.5)
        snapshot_volumes(cluster)
        print("term at the volume snapshot, at most:", (snapshot_term := get_group_status(cluster)["term"]))
        service.require_success("commit")
        print(f"commit of {transaction_id} returned")
        assert wait_until(lambda: query_value(cluster, "wallet", "SELECT count(payload) FROM quorate_undo") == 0, 30)
        for _ in range(LEADER_CHANGE_COUNT):
            cluster.start_all_nodes()
            assert cluster.wait_until_replicated(120)
            cluster.stop_node(get_group_status(cluster)["leader_node_id"], signal.SIGTERM)
        assert wait_until(lambda: query_value(cluster, "wallet", "SELECT term FROM quorate_resource") >= snapshot_term + LEADER_CHANGE_COUNT, 30)
        service.process.kill()
        service.process.wait()
    print("terms in the databases:", [query_value(cluster, name, "SELECT term FROM quorate_resource") for name in RESOURCE_NAMES])

    unmount_volumes(cluster)
    for node_id in [] if is_control else cluster.node_ids:
        os.rename(cluster.directory / f"snapshot-{node_id}", cluster.directory / f"volume-{node_id}")
    mount_volumes(cluster)
    cluster.start_all_nodes()
    assert cluster.wait_until_replicated(120)
    print("term after the start:", get_group_status(cluster)["term"])
    wallet_service, stock_service = Service(cluster), Service(cluster)
    print("wrap of wallet:", wallet_service.send_command("open wallet")[:700])
    time.sleep(3)
    print("wrap of stock:", stock_service.send_command("open stock")[:200])
    time.sleep(5)
    outcome = stock_service.send_command(f"query {transaction_id}")
    amounts = {name: query_value(cluster, name, "SELECT amount FROM item WHERE id = 1") for name in RESOURCE_NAMES}
    is_halted = '"HALTED"' in json.dumps(cluster.get_status()).upper()
    print(cluster.get_status_text().splitlines()[0])
    print("expected: amounts 99 and 99, and the outcome COMMITTED or none")
    print(f"actual: amounts {amounts}, outcome {outcome[:100]}, halted={is_halted}")
    return set(amounts.values()) == {99} and outcome != "ROLLED_BACK"


def run_with_cleanup(cluster, is_control):
    try:
        return restore_volumes(cluster, is_control)
    finally:
        unmount_volumes(cluster)


run_scenario(run_with_cleanup, group_count=1)
