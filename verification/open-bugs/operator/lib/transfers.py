"""Transfers between two PostgreSQL databases, with a try-confirm-cancel action, and a checker of the recorded replies."""
import collections, itertools
from faults import *

ACCOUNT_COUNT, RESOURCE_NAMES = 12, ("wallet", "stock")


class Transfers:
    def __init__(self, cluster):
        self.cluster, self.server, self.replies, self.workers = cluster, Postgresql("server"), {}, []
        self.sequence, self.commit_times, self.errors, self.reads = itertools.count(1), [], collections.Counter(), []
        self.server.execute_sql("CREATE DATABASE actions")
        for name in RESOURCE_NAMES:
            self.server.execute_sql(f"CREATE DATABASE {name}")
            self.server.execute_sql("CREATE TABLE account (id INT PRIMARY KEY, balance BIGINT, writer BIGINT)", "CREATE TABLE ledger (id BIGINT PRIMARY KEY, account INT)",
                                    f"INSERT INTO account SELECT generate_series(1, {ACCOUNT_COUNT}), 0, 0", database=name)

    def start_worker(self, root=CHECKOUT):
        service = Service(self.cluster, root)
        for name in RESOURCE_NAMES:
            service.run_command("wrap", name, self.server.get_url(name), "lock_wait_ms=1500")
        service.run_command("start_participant", "actions", self.server.get_url("actions"), get_path("actions.log"))
        service.is_stopped, service.commit_count, service.root = False, 0, root
        service.thread = threading.Thread(target=self.run_worker, args=(service,), daemon=True)
        service.thread.start()
        self.workers.append(service)
        return service

    def run_worker(self, service):
        while not service.is_stopped:
            transfer_id, account, reply = next(self.sequence), random.randint(1, ACCOUNT_COUNT), "rolled_back"
            try:
                if service.root == CHECKOUT:  # Release 0.3 does not promise decided queries.
                    self.reads.append(int(service.run_command("sql", random.choice(RESOURCE_NAMES), f"SELECT writer FROM account WHERE id = {account}")))
                service.run_command("begin", 4000)
                try:
                    for name in RESOURCE_NAMES:
                        service.run_command("sql", name, f"UPDATE account SET balance = balance + {transfer_id}, writer = {transfer_id} WHERE id = {account}")
                        service.run_command("sql", name, f"INSERT INTO ledger VALUES ({transfer_id}, {account})")
                    service.run_command("try", transfer_id)
                except ServiceError:
                    service.try_command("rollback")
                    raise
                if random.random() < 0.3:
                    service.run_command("rollback")
                else:
                    error = service.try_command("commit")
                    reply = "committed" if not error else "rolled_back" if "TransactionRolledBack" in error else "unknown"
                    if not error:
                        service.commit_count += 1
                        self.commit_times.append(time.monotonic())
            except ServiceError as error:
                self.errors[re.sub(r"[0-9a-f]{16}|\d{3,}", "N", str(error))[:150]] += 1
                time.sleep(0.1)
            self.replies[transfer_id] = reply

    def stop_worker(self, service):
        service.is_stopped = True
        service.thread.join(60)
        assert not service.thread.is_alive(), "a worker has hung for 60 s"

    def check_history(self):
        for service in self.workers:
            self.stop_worker(service)
        violations = [] if wait_until(self.cluster.is_settled, 45, is_required=False) else ["the cluster has not settled"]
        time.sleep(3)
        ledgers = [set(map(int, filter(None, self.server.execute_sql("SELECT id FROM ledger", database=name).split(";")))) for name in RESOURCE_NAMES]
        calls = collections.defaultdict(set)
        for line in open(get_path("actions.log")):
            calls[int(line.split()[1])].add(line.split()[0])
        for transfer_id, reply in self.replies.items():
            effects = {transfer_id in ledgers[0], transfer_id in ledgers[1], "confirm" in calls[transfer_id]}
            if len(effects) > 1 or (reply != "unknown" and effects != {reply == "committed"}) or ("try" in calls[transfer_id] and len(calls[transfer_id]) != 2):
                violations.append(f"transfer {transfer_id}: reply {reply}, effects {effects}, calls {calls[transfer_id]}")
        violations += [f"a query returned the undone writer {writer}" for writer in self.reads if writer and writer not in ledgers[0]]
        for name in RESOURCE_NAMES:
            if rows := self.server.execute_sql("SELECT id FROM account WHERE balance <> (SELECT coalesce(sum(id), 0) FROM ledger WHERE account = account.id)", database=name):
                violations.append(f"{name}: the balances of {rows} differ from the ledger")
        print(dict(collections.Counter(self.replies.values())), len(self.reads), "queries;", len(violations), "violations", violations[:10])
        for error, count in self.errors.most_common(12):
            print(" ", count, error)
        return not violations


def run_partitions(cluster, is_finished, list_services=lambda: []):
    """Isolates a node, cuts one link, or cuts a service off from some nodes, until is_finished is set."""
    partition_count = 0
    while not IS_CONTROL and not is_finished.wait(random.uniform(0.5, 2)):
        node_ids, service_ids = random.sample(list(cluster.ports), len(cluster.ports)), [each.endpoint_id for each in list_services()]
        choices = [(node_ids[:1], node_ids[1:]), (node_ids[:1], node_ids[1:2])]
        if service_ids:
            choices += [([random.choice(service_ids)], node_ids[:random.randint(1, 3)]), (node_ids[:1] + [random.choice(service_ids)], node_ids[1:])]
        table = block_links(cluster, *random.choice(choices))
        time.sleep(random.uniform(0.5, 4))
        unblock_links(table)
        partition_count += 1
    print(partition_count, "partitions")
