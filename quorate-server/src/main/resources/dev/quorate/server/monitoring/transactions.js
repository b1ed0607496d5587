// Conflicts, lock waits, the latest rollbacks and slow transactions, and the panel of one transaction.

import {
  createElement, createTable, createTransactionLink, formatNumber, formatTime, showContent, showRowCount,
} from './elements.js';

const OUTCOME_CLASSES = { COMMITTED: 'success', ROLLED_BACK: 'error' };

export function showDetails({ conflicts, hot_keys: hotKeys, lock_waits: lockWaits, row_limit: rowLimit }, groups) {
  const resources = groups.flatMap((group) => group.resources);
  const sumField = (field) => resources.reduce((sum, resource) => sum + resource[field], 0);
  const isComplete = groups.every((group) => group.leader_node_id !== 0);
  const showList = (elementId, rows, columns, { emptyText, total, command }) => {
    const notices = [
      !isComplete && 'No leader: the groups without one are not listed.',
      rows.length >= rowLimit && `Showing ${rows.length} ${total}. For more, run quorate transactions ${command}.`,
    ].filter(Boolean).map((notice) => createElement('p', 'warning', notice));
    showRowCount(elementId, rows.length < rowLimit ? rows.length : 0);
    showContent(elementId, ...notices, createTable(rows, columns, isComplete ? emptyText : ''));
  };

  document.getElementById('conflict-panel').hidden = conflicts.length === 0;
  showList('conflicts', conflicts, [
    ['Transaction', (each) => createTransactionLink(each.transaction_id)],
    ['Database', (each) => each.resource_name],
    ['Conflict', (each) => each.conflict, 'long-text'],
    ['Resolve with retry, restore or keep', (each) => createElement(
      'code', '', `quorate transactions resolve ${each.transaction_id} ${each.resource_name} CHOICE`), 'long-text'],
  ], { emptyText: '', total: `of ${formatNumber(sumField('conflict_count'))}`, command: 'conflicts --limit 1000' });
  showList('hot-keys', hotKeys, [
    ['Database', (each) => each.resource_name],
    ['Row', (each) => createElement('code', '', each.key), 'long-text'],
    ['Waiters', (each) => each.waiter_count],
    ['Holder', (each) => each.holder_transaction_ids.slice(0, 1).map(createTransactionLink)],
    ['Held, ms', (each) => each.held_ms],
    ['Refused', (each) => each.refusal_count],
  ], { emptyText: 'No row has a queue.', total: 'rows with the longest queues', command: 'hot-rows --limit 1000' });
  showList('lock-waits', lockWaits, [
    ['Transaction', (each) => createTransactionLink(each.transaction_id)],
    ['Waits for', (each) => each.blocker_transaction_ids.slice(0, 1).map(createTransactionLink)],
    ['Database', (each) => each.resource_name],
    ['Row', (each) => createElement('code', '', each.key), 'long-text'],
    ['Waited, ms', (each) => each.wait_ms],
  ], { emptyText: 'Nobody waits for a lock.', total: `of ${formatNumber(sumField('waiter_count'))}`, command: 'waits --limit 1000' });
}

export function showDiagnoses({ rollbacks, slow }) {
  const columns = [
    ['Transaction', (each) => createTransactionLink(each.transaction_id)],
    ['Began', (each) => formatTime(each.begin_time_ms)],
    ['Took, ms', (each) => each.duration_ms],
    ['Reason', (each) => each.reason, 'long-text'],
  ];
  showContent('rollbacks', createTable(rollbacks, columns, 'No reachable node has recorded a rollback.'));
  showContent('slow', createTable(slow, columns, 'No reachable node has recorded a transaction of 1 s or more.'));
}

export function showTransaction(transactionId, { outcome, notice, diagnosis, transaction, participations }) {
  const summary = createElement('p', '', createElement('strong', OUTCOME_CLASSES[outcome] ?? '', outcome));
  const content = [summary, createElement('p', 'reason', diagnosis?.reason ?? notice ?? '')];
  if (diagnosis) {
    summary.append(` after ${formatNumber(diagnosis.duration_ms)} ms. It began at ${formatTime(diagnosis.begin_time_ms)}.`);
    content.push(createTimeline(diagnosis.timeline));
  } else if (transaction) {
    summary.append(`, ${formatNumber(transaction.age_ms)} ms old, with a timeout of ${formatNumber(transaction.timeout_ms)} ms`);
  }
  showContent('transaction-title', `Transaction ${transactionId}`);
  showContent(
    'transaction',
    ...content,
    createTable(transaction?.branches ?? [], [
      ['Branch', (each) => createElement('code', '', each.branch_id)],
      ['Resource group', (each) => String(each.resource_group_id)],
      ['Vote', (each) => (each.vote === 'VOTE_UNSPECIFIED' ? 'none yet' : each.vote), 'long-text'],
    ], ''),
    createTable(participations, [
      ['Database', (each) => each.resource_name],
      ['State', (each) => each.state],
      ['Locks', (each) => each.locked_key_count],
      ['Conflict', (each) => each.conflict ?? '', 'long-text'],
    ], ''));
}

export function showTransactionFailure(transactionId, failure) {
  showContent('transaction-title', `Transaction ${transactionId}`);
  showContent('transaction', createElement('p', 'error', failure.message));
}

function createTimeline(steps) {
  const describeStep = ({ description, blocker_transaction_id: blockerId }) =>
    (blockerId ? [description, ', blocked by ', createTransactionLink(blockerId)] : description);
  return createTable(steps, [
    ['At, ms', (step) => step.offset_ms],
    ['Database', (step) => step.resource_name ?? ''],
    ['Event', describeStep, 'long-text'],
  ], '');
}
