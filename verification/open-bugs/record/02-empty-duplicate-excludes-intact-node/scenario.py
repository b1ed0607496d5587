"""Nodes 1 and 2 run with their disks, beside an empty process with the id 2. They are a majority, so they must commit."""
import time
from pathlib import Path
from cluster import get_port, is_listening, run_scenario, wait_until
from service import Service, start_system


def start_listening_node(cluster, node):
    cluster.start_node(node)
    assert wait_until(lambda: is_listening(node), 60), f'{node} does not listen after 60 s'


def try_commit(service):
    return not any(service.try_command('main', *fields).startswith('ERROR') for fields in (('begin', 20000), ('commit',)))


def check_intact_majority_commits(cluster, is_control):
    start_system(cluster, [], group_count=1)
    service = Service(cluster)
    assert wait_until(lambda: try_commit(service), 60), 'no commit within 60 s before the fault'
    node_file = Path('cluster/node-2.toml').read_text()
    Path('cluster/node-5.toml').write_text(node_file.replace('"node-2"', '"node-5"').replace(f':{get_port("node2")}"', f':{get_port("node5")}"'))
    cluster.stop_processes(['node2', 'node3'])
    if not is_control:
        start_listening_node(cluster, 'node5')
    time.sleep(4)
    start_listening_node(cluster, 'node2')
    time.sleep(5)
    has_committed = wait_until(lambda: try_commit(service), 20)
    print(cluster.run_operator_command('status').stdout)
    print(f'committed within 20 s: {has_committed}, expected True')
    return has_committed


run_scenario(check_intact_majority_commits)
