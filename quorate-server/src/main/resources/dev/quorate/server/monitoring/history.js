// The plots and events of the last hour, which the node records also while no page is open.

import { createElement, formatTime, showContent } from './elements.js';
import { Plot } from './plot.js';

const EVENT_CLASSES = { PROBLEM: 'error', RECOVERY: 'success', ELECTION: '' };

const rangeSelector = document.getElementById('plot-range');
const plots = [
  new Plot('throughput-plot', { commits_per_second: 'committed', rollbacks_per_second: 'rolled back' }),
  new Plot('latency-plot', { p50_ms: 'p50', p99_ms: 'p99' }),
  new Plot('backlog-plot', { open_transaction_count: 'undecided', backlog_count: 'phase-two backlog' }),
];

export function showHistory({ samples, events }) {
  const showPlots = () => {
    const startMs = samples.at(-1)?.time_ms - Number(rangeSelector.value);
    const visibleSamples = samples.filter((sample) => sample.time_ms >= startMs);
    const problemTimesMs = events.filter((event) => event.kind === 'PROBLEM').map((event) => event.time_ms);
    plots.forEach((plot) => plot.showSamples(visibleSamples, problemTimesMs));
  };
  rangeSelector.onchange = showPlots;
  showPlots();
  const items = events.toReversed().map((event) => createElement(
    'p',
    'event',
    createElement('time', 'muted', formatTime(event.time_ms)),
    createElement('span', EVENT_CLASSES[event.kind], event.description)));
  showContent('events', ...(items.length > 0 ? items : [createElement('p', 'muted', 'No problem and no election.')]));
}
