"""Adds partitions and an in-memory load to harness.py. Each node's Unix group id is its port, which the packet filter matches."""
from harness import *

rule_count = 0


def run_nft(script):
    subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)


def block_links(cluster, side, other_side):
    """Drops the packets between two sets of node ids or services' endpoint_id values, in both directions. Returns the name of the rule table."""
    global rule_count
    if rule_count == 0:
        if os.environ.get("PARENT_NETWORK_NAMESPACE") in (None, os.readlink("/proc/self/ns/net")):
            raise RuntimeError("expected a private network namespace; start the scenario through lib/run_in_namespace")
        marks = ", ".join(f"{port} : {port}" for port in range(24000, 25000))
        run_nft(f"table inet marks {{\nchain output {{\ntype filter hook output priority -100;\nct direction original ct mark set meta skgid map {{ {marks} }}\n}}\n}}\n")
    rule_count += 1
    pairs = [pair for first in side for second in other_side for pair in ((first, second), (second, first))]
    ports = {**cluster.ports, **cluster.service_ports} if pairs else {}
    rules = "".join(f"ct mark {ports[source]} tcp {direction} {ports[target]} drop\n" for source, target in pairs for direction in ("dport", "sport"))
    run_nft(f"table inet faults{rule_count} {{\nchain input {{\ntype filter hook input priority 0;\n{rules}}}\n}}\n")
    return f"faults{rule_count}"


def unblock_links(table):
    run_nft(f"delete table inet {table}\n")


def enable_connection_marks():
    """Call it before the first node starts, so that every connection has a mark."""
    unblock_links(block_links(None, [], []))


class MemoryLoad:
    """One process of load/MemoryLoad.java, which uses the public client with in-memory resources."""

    def __init__(self, cluster, **properties):
        java_directory, class_path = os.environ["JAVA_HOME"] + "/bin/", f"{CHECKOUT}/build/dist/lib/*:{get_path('load-classes')}"
        if not os.path.exists(get_path("load-classes")):
            subprocess.run([java_directory + "javac", "-nowarn", "-proc:none", "-cp", class_path, "-d", get_path("load-classes"), *glob.glob(LIBRARY_DIRECTORY + "/load/*.java")], check=True)
        properties = {"client": cluster.directory + "/client.toml", "clients": 1, "threads": 1, "logback.configurationFile": LIBRARY_DIRECTORY + "/load/logback.xml", **properties}
        self.process = start_process([java_directory + "java", "-Xmx1g", "--enable-native-access=ALL-UNNAMED", "--sun-misc-unsafe-memory-access=allow",
                                      *(f"-D{name}={value}" for name, value in properties.items()), "-cp", class_path, "MemoryLoad"],
                                     f"load-{len(processes)}.log", stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        self.send_command("statistics")

    def send_command(self, name, /, **fields):
        print(name, *(f"{key}={value}" for key, value in fields.items()), file=self.process.stdin, flush=True)
        for line in self.process.stdout:
            if line.startswith("{"):
                return json.loads(line)
        raise RuntimeError(f"MemoryLoad exited with {self.process.wait()} during {name}")


def limit_node_bandwidth(cluster, rate_mbit):
    """Limits what each node sends, with one queue for each node. Other processes are not limited."""
    if os.environ.get("PARENT_NETWORK_NAMESPACE") in (None, os.readlink("/proc/self/ns/net")):
        raise RuntimeError("expected a private network namespace; start the scenario through lib/run_in_namespace")
    commands = ["ip link set lo mtu 9000", "tc qdisc add dev lo root handle 1: htb"]
    for node_id in cluster.ports:
        commands += [f"tc class add dev lo parent 1: classid 1:{node_id} htb rate {rate_mbit}mbit burst 128kb cburst 128kb quantum 9000"]
    subprocess.run(" && ".join(commands), shell=True, check=True)
    rules = "".join(f"meta skgid {port} meta priority set 1:{node_id}\n" for node_id, port in cluster.ports.items())
    run_nft(f"table inet queues {{\nchain output {{\ntype filter hook output priority -90;\n{rules}}}\n}}\n")
