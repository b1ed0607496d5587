// The header, the nodes and the databases, from the cluster's status.

import { createElement, createTable, showContent, showRowCount } from './elements.js';

export function showHealth(health, problems) {
  document.querySelector('header').dataset.health = health;
  document.title = `Quorate: ${health}`;
  showContent('health', health);
  showContent('problems', ...problems.map((problem) => createElement('li', '', problem)));
}

export function showCluster({ cluster_id: clusterId, nodes, groups }) {
  showContent('cluster-id', `Cluster ${clusterId}`);
  showNodes(nodes, groups);
  showResources(groups.flatMap((group) => group.resources.map((resource) => ({
    ...resource,
    hasLeader: group.leader_node_id !== 0,
  }))));
}

function showNodes(nodes, groups) {
  const zoneColumns = nodes.some((node) => node.zone) ? [['Zone', (node) => node.zone ?? '']] : [];
  const legend = ['leader', 'follower', 'candidate, learner or recovering', 'halted or unreachable']
    .map((roles) => createElement('span', `replica ${roles.match(/\w+/)}`, roles));
  showContent('replicas', createTable(nodes, [
    ['Node', (node) => String(node.node_id)],
    ['Address', (node) => node.address],
    ...zoneColumns,
    ['State', (node) => createElement('span', node.failure ? 'error' : 'success', node.failure ? 'unreachable' : 'up')],
    ['Groups', (node) => groups.flatMap((group) => createReplica(node, group)), 'long-text'],
  ], ''), createElement('p', '', legend));
}

function createReplica(node, group) {
  const replica = node.replicas.find((each) => each.group_id === group.group_id);
  if (!replica && ![...group.voter_node_ids, ...group.learner_node_ids].includes(node.node_id)) {
    return [];
  }
  const role = replica?.role.toLowerCase() ?? 'unreachable';
  const element = createElement('span', `replica ${role}`, String(group.group_id));
  element.title = replica ? `${role} in term ${replica.term} ${replica.halt_reason ?? ''}` : role;
  return [element];
}

function showResources(resources) {
  const hasProblem = (resource) => describeProblem(resource) !== '';
  resources.sort((a, b) => hasProblem(b) - hasProblem(a) || a.name.localeCompare(b.name));
  showRowCount('resources', resources.length);
  showContent('resources', createTable(resources, [
    ['Database', (resource) => createElement('strong', '', resource.name)],
    ['Problem', (resource) => describeProblem(resource), 'long-text error'],
    ['Backlog', (resource) => resource.backlog_count],
    ['Oldest, ms', (resource) => (resource.hasLeader ? resource.oldest_order_age_ms : null)],
    ['Locks', (resource) => resource.lock_count],
    ['Waiters', (resource) => resource.waiter_count],
    ['Instances', (resource) => (resource.hasLeader ? resource.instance_count : null)],
  ], 'No service has connected a database yet.'));
}

function describeProblem(resource) {
  if (!resource.hasLeader) {
    return 'No leader';
  }
  return [
    resource.conflict_count > 0 && `${resource.conflict_count} parked`,
    resource.is_unserved && 'no instance',
    resource.last_failure,
  ].filter(Boolean).join(', ');
}
