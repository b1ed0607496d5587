import { showCluster, showHealth } from './cluster.js';
import { formatTime } from './elements.js';
import { showHistory } from './history.js';
import { showDetails, showDiagnoses, showTransaction, showTransactionFailure } from './transactions.js';

// A paused node accepts connections and never answers, so only a timeout reveals it.
const STATUS_TIMEOUT_MS = 3_000;
const REQUEST_TIMEOUT_MS = 8_000;

/** The groups of the latest status, which has the totals of the lists that the details truncate. */
let groups = [];

async function fetchJson(path, timeoutMs = REQUEST_TIMEOUT_MS) {
  const response = await fetch(path, { signal: AbortSignal.timeout(timeoutMs) }).catch((failure) => {
    const cause = failure.name === 'TimeoutError' ? `did not answer within ${timeoutMs / 1000} s` : 'is unreachable';
    throw new Error(`${location.host} ${cause}. Open the console of another node.`);
  });
  if (!response.ok) {
    throw new Error(await response.text());
  }
  return response.json();
}

async function refreshStatus() {
  const { health, problems, cluster } = await fetchJson('api/status', STATUS_TIMEOUT_MS);
  groups = cluster.groups;
  showHealth(health, problems);
  showCluster(cluster);
}

async function refreshTransaction() {
  const transactionId = location.hash.slice(1);
  document.getElementById('transaction-panel').hidden = transactionId === '';
  if (transactionId === '') {
    return;
  }
  const isSelected = () => transactionId === location.hash.slice(1);
  const path = transactionId.startsWith('keys/') ? transactionId : `transactions/${encodeURIComponent(transactionId)}`;
  await fetchJson(`api/${path}`).then(
    (report) => isSelected() && showTransaction(report.transaction_id, report),
    (failure) => isSelected() && showTransactionFailure(transactionId, failure));
}

/**
 * Waits for each refresh before the next, and asks nothing while the page is not visible.
 * While `refresh` fails, the elements of `source` are dimmed.
 */
async function refreshRepeatedly(source, intervalMs, refresh, showFailure = () => {}) {
  const elements = document.querySelectorAll(`[data-source=${source}]`);
  let successTimeMs = Date.now();
  for (;;) {
    if (!document.hidden) {
      try {
        await refresh();
        successTimeMs = Date.now();
        elements.forEach((element) => element.classList.remove('outdated'));
      } catch (failure) {
        elements.forEach((element) => element.classList.add('outdated'));
        showFailure(`The figures are from ${formatTime(successTimeMs)}. ${failure.message}`);
      }
    }
    await new Promise((resolve) => setTimeout(resolve, intervalMs));
  }
}

document.getElementById('search').addEventListener('submit', (event) => {
  event.preventDefault();
  const text = document.getElementById('search-id').value.trim();
  location.hash = event.submitter?.value === 'key' ? `keys/${encodeURIComponent(text)}` : text;
});
window.addEventListener('hashchange', () => refreshTransaction().then(() => window.scrollTo(0, 0)));
refreshRepeatedly('status', 1_000, refreshStatus, (message) => showHealth('Not current', [message]));
refreshRepeatedly('history', 2_500, () => fetchJson('api/history').then(showHistory));
refreshRepeatedly('details', 2_000, () => fetchJson('api/details').then((details) => showDetails(details, groups)));
refreshRepeatedly('diagnoses', 5_000, () => fetchJson('api/diagnoses').then(showDiagnoses));
refreshRepeatedly('transaction', 3_000, refreshTransaction);
