"""The nodes' certificates are renewed without their advertised host. --control includes it."""
from extensions import *


def run_test():
    cluster = TlsCluster(3, 1)
    database = create_account_database("wallet")
    Service(cluster).stop_process()
    for node_id in cluster.ports:
        cluster.issue_certificate("node", node_id, "--hosts", "localhost,127.0.0.1" if IS_CONTROL else "localhost")
    time.sleep(6)
    print(*[line for node_id in cluster.ports for line in open(get_path(f"node-{node_id}.log")) if "ReloadingCredentials" in line], sep="", end="")
    print("Status:", cluster.try_command("status")[1].splitlines()[0])
    print("Expected: a new service instance commits")
    try:
        service = Service(cluster)
        service.run_command("wrap", "wallet", database.url)
        print("Actual: committed", service.run_transaction(("wallet", "UPDATE account SET balance = 1 WHERE id = 1")))
        return True
    except (RuntimeError, ServiceError) as error:
        print("Actual:", error)
        return False


run_scenario(run_test)
