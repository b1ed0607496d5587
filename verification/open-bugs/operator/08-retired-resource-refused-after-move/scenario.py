"""A resource is moved while its service is stopped, and then retired."""
from harness import *

update = lambda row_id, owner: ("stock", f"UPDATE item SET owner = '{owner}' WHERE id = {row_id}")


def create_database():
    database = Postgresql("stock")
    database.execute_sql("CREATE TABLE item (id INT PRIMARY KEY, owner TEXT)", "INSERT INTO item VALUES (1, 'none'), (2, 'none')")
    return database


def start_service(cluster, database, root=CHECKOUT):
    service = Service(cluster, root)
    service.run_command("wrap", "stock", database.url, "lock_wait_ms=2000")
    service.run_transaction(update(2, "warm-up"), end="rollback")
    wait_until(cluster.is_settled)
    return service


def check_exclusion(cluster, database, first, second):
    wait_until(cluster.is_settled)
    time.sleep(2)
    before = database.execute_sql("SELECT owner FROM item WHERE id = 1")
    error = None
    for _ in range(3):
        error = first.try_transaction(update(1, "first"), end=None)
        if not error:
            break
        print("first:", error[:300])
    if error:
        return False
    error = second.try_transaction(update(1, "second"))
    print("second:", error and error[:200])
    first.run_command("rollback")
    is_undone = wait_until(lambda: database.execute_sql("SELECT owner FROM item WHERE id = 1") == before, 20, False)
    later_error = second.try_transaction(update(2, "later"))
    print("undone:", is_undone, "later:", later_error, cluster.list_resource_groups(), cluster.get_health())
    return bool(error) and is_undone and not later_error


def retire_after_idle_move():
    cluster, database = Cluster(1, 3), create_database()
    service = start_service(cluster, database)
    home_id = cluster.find_group_id("stock")
    service.stop_process()
    if not IS_CONTROL:
        cluster.print_command("resources", "move", "stock", (home_id + 1) % 3)
    cluster.print_command("resources", "retire", "stock")
    service = Service(cluster)
    error = service.try_command("wrap", "stock", database.url, "lock_wait_ms=2000")
    print("wrap:", error)
    if error:
        cluster.print_command(*parse_rebind_arguments(error))
        print("wrap:", service.try_command("wrap", "stock", database.url, "lock_wait_ms=2000"))
    return check_exclusion(cluster, database, service, start_service(cluster, database)) and not error


run_scenario(retire_after_idle_move)
