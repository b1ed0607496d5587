"""Adds TLS clusters, MySQL and Prometheus to ../../operator/lib/harness.py."""
import ssl, urllib.parse
from harness import *


class TlsCluster(Cluster):
    def __init__(self, node_count=3, group_count=3, root=CHECKOUT, options=(), settings="", prepare_files=None):
        self.root, self.nodes = root, {}
        self.directory = tempfile.mkdtemp(prefix="cluster-", dir=DIRECTORY)
        self.certificate_directory = self.directory + "/certificates"
        self.ports = {node_id: find_free_port() for node_id in range(1, node_count + 1)}
        addresses = ",".join(f"127.0.0.1:{port}" for port in self.ports.values())
        self.run_command("init", "--nodes", addresses, "--groups", group_count, "--directory", self.directory, *options)
        for node_id in self.ports:
            with open(self.get_node_file(node_id), "a") as file:
                file.write("\n" + settings + "\n")
        if prepare_files:
            prepare_files(self)
        self.run_command("init", *map(self.get_node_file, self.ports))
        self.start_nodes(*self.ports)
        self.wait_for_health()

    def issue_certificate(self, *arguments):
        self.run_command("certificates", *arguments, "--directory", self.certificate_directory)

    def update_seeds(self):
        for name in ("client.toml", "operator.toml"):
            replace_text(f"{self.directory}/{name}", "seeds = .*", "seeds = " + json.dumps([f"127.0.0.1:{port}" for port in self.ports.values()]))

    def fetch_page(self, node_id, path):
        context = ssl.create_default_context(cafile=self.certificate_directory + "/ca.pem")
        context.load_cert_chain(self.certificate_directory + "/operator.pem", self.certificate_directory + "/operator.key")
        return fetch_url(f"https://127.0.0.1:{self.ports[node_id]}{path}", context)


def fetch_url(url, context=None):
    """Returns the status code and the body, or 0 and the error if the connection fails."""
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context))
    try:
        with opener.open(url, timeout=30) as reply:
            return reply.status, reply.read().decode()
    except urllib.error.HTTPError as error:
        return error.code, error.read().decode()
    except OSError as error:
        return 0, str(error)


def replace_text(file_name, pattern, replacement):
    with open(file_name) as file:
        text, match_count = re.subn(pattern, replacement, file.read())
    if match_count == 0:
        raise ValueError(f"{file_name} has no match of {pattern}")
    with open(file_name, "w") as file:
        file.write(text)


class Prometheus:
    """The configuration of docs/monitoring.md, after `global_settings`. The program is $PROMETHEUS, or on the PATH."""

    def __init__(self, cluster, global_settings=""):
        binary = os.environ.get("PROMETHEUS") or shutil.which("prometheus")
        if not binary:
            raise RuntimeError("Install Debian's prometheus package, or set PROMETHEUS to the program")
        self.port, directory = find_free_port(), cluster.certificate_directory
        if not os.path.exists(directory + "/prometheus.pem"):
            cluster.issue_certificate("monitor", "prometheus")
        shutil.copy(CHECKOUT + "/deploy/monitoring/alerts.yml", directory)
        config_file = f"{directory}/prometheus-{self.port}.yml"
        with open(config_file, "w") as file:
            text = re.search(r"```yaml\n(.*?)```", open(CHECKOUT + "/docs/monitoring.md").read(), re.S).group(1)
            file.write(text if "global:" in text else global_settings + "\n" + text)
        replace_text(config_file, r"targets: \[.*\]", "targets: " + json.dumps([f"127.0.0.1:{port}" for port in cluster.ports.values()]))
        start_process([binary, "--config.file", config_file, "--storage.tsdb.path", get_path(f"prometheus-{self.port}"),
                       "--web.listen-address", f"127.0.0.1:{self.port}"], "prometheus.log")
        wait_until(lambda: fetch_url(f"http://127.0.0.1:{self.port}/-/ready")[0] == 200)

    def query_series(self, expression):
        return json.loads(fetch_url(f"http://127.0.0.1:{self.port}/api/v1/query?query=" + urllib.parse.quote(expression))[1])["data"]["result"]

    def query_value(self, expression):
        series = self.query_series(expression)
        return float(series[0]["value"][1]) if series else None

    def list_alerts(self):
        return sorted({(series["metric"]["alertname"], series["metric"]["alertstate"]) for series in self.query_series("ALERTS")})


class Mysql(Mariadb):
    """The server of `scripts/install-databases mysql`, or of $MYSQL_BASE_DIRECTORY."""

    def __init__(self, name):
        self.base_directory = os.environ.get("MYSQL_BASE_DIRECTORY", "/opt/quorate/databases/mysql")
        self.port, self.directory, self.process = find_free_port(), get_path(name), None
        self.options = ["--no-defaults", f"--datadir={self.directory}", f"--basedir={self.base_directory}", *(["--user=root"] if os.getuid() == 0 else [])]
        subprocess.run([self.base_directory + "/bin/mysqld", *self.options, "--initialize-insecure"], check=True, capture_output=True)
        self.start_server()

    def start_server(self):
        self.process = start_process([self.base_directory + "/bin/mysqld", *self.options, f"--port={self.port}", "--bind-address=127.0.0.1",
                                      f"--socket={self.directory}/socket", "--skip-log-bin", "--mysqlx=OFF"], "mysql.log")
        wait_until(lambda: self.run_tool("mariadb", "-Ne", "SELECT 1", check=False), 120)

    def kill_server(self):
        self.process.kill()
        self.process.wait()

    def get_url(self, database):
        return f"jdbc:mysql://127.0.0.1:{self.port}/{database}"


def create_connector_root(root=CHECKOUT):
    """Returns a `root` for Service that has the libraries of `root` and MySQL Connector/J."""
    connector_jar = os.environ.get("CONNECTOR_JAR") or max(glob.glob(os.path.expanduser("~/.m2/repository/com/mysql/mysql-connector-j/*/*.jar")))
    directory = tempfile.mkdtemp(dir=DIRECTORY)
    os.makedirs(directory + "/build/dist/lib")
    for jar in [connector_jar, *glob.glob(root + "/build/dist/lib/*.jar")]:
        os.symlink(jar, f"{directory}/build/dist/lib/{os.path.basename(jar)}")
    return directory


def create_account_database(name):
    database = Sqlite(name)
    database.execute_sql("CREATE TABLE account (id INTEGER PRIMARY KEY, balance INTEGER NOT NULL)", "INSERT INTO account VALUES (1, 100), (2, 100)")
    return database


def set_client_seeds(cluster, *node_ids):
    replace_text(cluster.directory + "/client.toml", "seeds = .*", "seeds = " + json.dumps([f"127.0.0.1:{cluster.ports[node_id]}" for node_id in node_ids]))
