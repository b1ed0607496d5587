import { createElement, createTable, createTransactionLink, formatNumber, showContent } from './elements.js';
import { Plot } from './plot.js';

const STATUS_INTERVAL_MS = 1_000;
const DETAILS_INTERVAL_MS = 3_000;

const throughputPlot = new Plot('throughput-plot', ['committed', 'rolled back']);
const latencyPlot = new Plot('latency-plot', ['p50', 'p99']);
const backlogPlot = new Plot('backlog-plot', ['undecided', 'phase-two backlog']);
let previousSample = null;

async function fetchJson(path) {
  const response = await fetch(path);
  if (!response.ok) {
    throw new Error(await response.text());
  }
  return response.json();
}

function sumOver(items, getValue) {
  return items.reduce((sum, item) => sum + getValue(item), 0);
}

function showHealth(health, problems = []) {
  const remainder = problems.length > 1 ? `, and ${problems.length - 1} more` : '';
  Object.assign(document.getElementById('health'), {
    textContent: problems.length > 0 ? `${health}: ${problems[0]}${remainder}` : health,
    title: problems.join('\n'),
    className: `badge ${health}`,
  });
}

async function refreshStatus() {
  const { health, problems, cluster } = await fetchJson('api/status').catch((failure) => {
    showHealth('unknown');
    throw failure;
  });
  showHealth(health, problems);
  showContent('cluster-id', `Cluster ${cluster.cluster_id}`);
  showReplicas(cluster);
  showResources(cluster.groups.flatMap((group) => group.resources));
  plotSample(cluster, performance.now());
}

function showReplicas({ nodes, groups }) {
  const createRole = (node, group) => {
    const replica = node.replicas.find((each) => each.group_id === group.group_id);
    if (!replica) {
      const isMember = [...group.voter_node_ids, ...group.learner_node_ids].includes(node.node_id);
      return isMember ? createElement('span', 'error', '?') : '';
    }
    const role = replica.role.toLowerCase();
    const mark = createElement('span', role, role === 'learner' ? 'N' : replica.role[0]);
    mark.title = `${role} in term ${replica.term} ${replica.halt_reason ?? ''}`;
    return mark;
  };
  const createState = (node) =>
    Object.assign(createElement('span', node.failure ? 'error' : 'healthy', node.failure ? 'down' : 'up'), {
      title: node.failure ?? '',
    });
  const columns = [
    ['Node', (node) => String(node.node_id)],
    ['Address', (node) => node.address],
    ['State', createState],
    ...groups.map((group) => [String(group.group_id), (node) => createRole(node, group)]),
  ];
  const leaderlessIds = groups.filter((group) => group.leader_node_id === 0).map((group) => group.group_id);
  showContent(
    'replicas',
    createTable(nodes, columns, ''),
    createElement('p', 'error', leaderlessIds.length > 0 ? `No leader in groups ${leaderlessIds.join(', ')}` : ''),
    createElement('p', 'muted', 'L leader, F follower, C candidate, N learner, R recovering, H halted, ? no answer'));
}

function showResources(resources) {
  resources.sort((a, b) =>
    b.conflict_count - a.conflict_count || b.backlog_count - a.backlog_count || a.name.localeCompare(b.name));
  const createProblem = (resource) => {
    const isUnserved = resource.instance_count === 0 && resource.backlog_count > 0;
    const conflicts = resource.conflict_count > 0 ? `${resource.conflict_count} parked` : '';
    return createElement('span', 'error', resource.last_failure ?? (isUnserved ? 'no instance' : conflicts));
  };
  showContent('resources', createTable(resources, [
    ['Database', (resource) => resource.name],
    ['Backlog', (resource) => resource.backlog_count],
    ['Oldest, ms', (resource) => resource.oldest_order_age_ms],
    ['Locks', (resource) => resource.lock_count],
    ['Waiters', (resource) => resource.waiter_count],
    ['Instances', (resource) => resource.instance_count],
    ['Problem', createProblem],
  ], 'No service has connected a database yet.'));
}

/** Counters are per replica and restart at zero, so only replicas in both samples contribute. */
function plotSample({ nodes, groups }, timeMs) {
  const replicas = new Map(nodes.flatMap((node) => node.replicas)
    .map((replica) => [`${replica.node_id}/${replica.group_id}`, replica]));
  if (previousSample && replicas.size > 0) {
    const getIncrease = (getCount) => sumOver([...replicas], ([key, replica]) =>
      Math.max(0, getCount(replica) - getCount(previousSample.replicas.get(key) ?? replica)));
    const getRate = (name) =>
      (1000 * getIncrease((replica) => replica.counters[name])) / (timeMs - previousSample.timeMs);
    const durationCounts = [...replicas.values()][0].commit_duration_counts
      .map((_, bucket) => getIncrease((replica) => replica.commit_duration_counts[bucket]));
    throughputPlot.addSample(timeMs, [getRate('TRANSACTIONS_COMMITTED'), getRate('TRANSACTIONS_ROLLED_BACK')]);
    latencyPlot.addSample(timeMs, [estimateQuantile(durationCounts, 0.5), estimateQuantile(durationCounts, 0.99)]);
    backlogPlot.addSample(timeMs, [
      sumOver(groups, (group) => group.open_transaction_count),
      sumOver(groups.flatMap((group) => group.resources), (resource) => resource.backlog_count),
    ]);
  }
  previousSample = { timeMs, replicas };
}

/** Interpolates within a bucket, as Prometheus does. Bucket `i` ends at 2^i ms. */
function estimateQuantile(bucketCounts, quantile) {
  let remainingCount = quantile * sumOver(bucketCounts, (count) => count);
  for (const [bucket, count] of bucketCounts.entries()) {
    if (count > 0 && remainingCount <= count) {
      const startMs = bucket === 0 ? 0 : 2 ** (bucket - 1);
      return startMs + ((2 ** bucket - startMs) * remainingCount) / count;
    }
    remainingCount -= count;
  }
  return 0;
}

async function refreshDetails() {
  const details = await fetchJson('api/details');
  showContent('conflicts', createTable(details.conflicts, [
    ['Transaction', (each) => createTransactionLink(each.transaction_id)],
    ['Database', (each) => each.resource_name],
    ['Conflict', (each) => each.conflict],
    ['Resolve with retry, restore or keep', (each) => createElement(
      'code', '', `quorate transactions resolve ${each.transaction_id} ${each.resource_name} CHOICE`)],
  ], 'No transaction waits for an operator.'));
  showContent('hot-keys', createTable(details.hot_keys, [
    ['Database', (each) => each.resource_name],
    ['Row', (each) => createElement('code', '', each.key)],
    ['Waiters', (each) => each.waiter_count],
    ['Holder', (each) => each.holder_transaction_ids.slice(0, 1).map(createTransactionLink)],
    ['Held, ms', (each) => each.held_ms],
    ['Refused', (each) => each.refusal_count],
  ], 'No row has a queue.'));
  showContent('lock-waits', createTable(details.lock_waits, [
    ['Transaction', (each) => createTransactionLink(each.transaction_id)],
    ['Waits for', (each) => each.blocker_transaction_ids.slice(0, 1).map(createTransactionLink)],
    ['Database', (each) => each.resource_name],
    ['Row', (each) => createElement('code', '', each.key)],
    ['Waited, ms', (each) => each.wait_ms],
  ], 'Nobody waits for a lock.'));
}

async function refreshTransaction() {
  const transactionId = location.hash.slice(1);
  document.getElementById('transaction-panel').hidden = transactionId === '';
  if (transactionId === '') {
    return;
  }
  const content = await fetchJson(`api/transactions/${encodeURIComponent(transactionId)}`)
    .then(describeTransaction, (failure) => [createElement('p', 'error', failure.message)]);
  if (transactionId === location.hash.slice(1)) {
    showContent('transaction-title', `Transaction ${transactionId}`);
    showContent('transaction', ...content);
  }
}

function describeTransaction({ outcome, transaction, participations }) {
  const age = transaction
    ? `, ${formatNumber(transaction.age_ms)} ms old, with a timeout of ${formatNumber(transaction.timeout_ms)} ms`
    : '';
  return [
    createElement('p', '', createElement('strong', '', outcome), age),
    createTable(transaction?.branches ?? [], [
      ['Branch', (each) => createElement('code', '', each.branch_id)],
      ['Resource group', (each) => String(each.resource_group_id)],
      ['Vote', (each) => (each.vote === 'VOTE_UNSPECIFIED' ? 'none yet' : each.vote)],
    ], 'Its home group keeps no branch of it.'),
    createTable(participations, [
      ['Database', (each) => each.resource_name],
      ['State', (each) => each.state],
      ['Locks', (each) => each.locked_key_count],
      ['Conflict', (each) => each.conflict ?? ''],
    ], 'It holds no lock.'),
  ];
}

/** Waits for each refresh before the next, and asks nothing while the page is not visible. */
async function refreshRepeatedly(refresh, intervalMs, errorElementId) {
  const error = document.getElementById(errorElementId);
  for (;;) {
    if (!document.hidden) {
      await refresh().then(
        () => Object.assign(error, { hidden: true }),
        (failure) => Object.assign(error, { hidden: false, textContent: `Not current: ${failure.message}` }));
    }
    await new Promise((resolve) => setTimeout(resolve, intervalMs));
  }
}

document.getElementById('search').addEventListener('submit', (event) => {
  event.preventDefault();
  location.hash = document.getElementById('search-id').value.trim();
});
window.addEventListener('hashchange', () => refreshTransaction().then(() => window.scrollTo(0, 0)));
refreshRepeatedly(refreshStatus, STATUS_INTERVAL_MS, 'status-error');
refreshRepeatedly(() => refreshTransaction().then(refreshDetails), DETAILS_INTERVAL_MS, 'details-error');
