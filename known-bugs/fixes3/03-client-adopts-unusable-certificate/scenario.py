"""A running service's certificate is renewed with a P-521 key (--control: P-256), or with --server-usage for serverAuth only."""
from extensions import *


def run_test():
    has_server_usage = "--server-usage" in sys.argv and not IS_CONTROL
    curve = "P-256" if IS_CONTROL or has_server_usage else "P-521"
    cluster = TlsCluster(1, 1, options=("--replicas", 1))
    database = create_account_database("wallet")
    service = Service(cluster)
    service.run_command("wrap", "wallet", database.url)
    errors = []

    def try_transaction():
        try:
            return service.run_transaction(("wallet", "UPDATE account SET balance = balance - 1 WHERE id = 1"))
        except ServiceError as error:
            errors.append(str(error))

    wait_until(try_transaction)
    name = re.search(r"([\w-]+)\.key", open(cluster.directory + "/client.toml").read()).group(1)
    run_shell = lambda script: subprocess.run(["bash", "-c", script], cwd=cluster.certificate_directory, check=True, capture_output=True, text=True).stdout
    uris = ",".join(re.findall(r"URI:[^,\s]+", run_shell(f"openssl x509 -in {name}.pem -noout -ext subjectAltName")))
    extensions = f"subjectAltName={uris}" + ("\nextendedKeyUsage=serverAuth" if has_server_usage else "")
    run_shell(f"openssl req -new -newkey ec -pkeyopt ec_paramgen_curve:{curve} -nodes -keyout {name}.key -subj /CN={name} |"
              f" openssl x509 -req -CA ca.pem -CAkey ca.key -days 365 -out {name}.pem -extfile <(echo '{extensions}')")
    time.sleep(3)
    cluster.stop_nodes(1)
    cluster.start_nodes(1)
    cluster.wait_for_health()
    transaction_id = wait_until(try_transaction, 15, is_required=False)
    print("Expected after the renewal and a node restart: a commit, with the new or the previous certificate")
    print("Actual:", transaction_id or errors[-1])
    return bool(transaction_id)


run_scenario(run_test)
