import { createElement, formatNumber, showContent } from './elements.js';

const WINDOW_MS = 120_000;
const MIN_SPAN_MS = 20_000;
const WIDTH = 420;
const HEIGHT = 130;
const LEFT = 52;
const TOP = 8;
const BOTTOM = HEIGHT - 18;

/** A line plot of the last two minutes, with the latest value of each series above it. */
export class Plot {
  #elementId;
  #seriesNames;
  #samples = [];

  constructor(elementId, seriesNames) {
    this.#elementId = elementId;
    this.#seriesNames = seriesNames;
  }

  addSample(timeMs, values) {
    this.#samples = this.#samples.filter((sample) => sample.timeMs > timeMs - WINDOW_MS);
    this.#samples.push({ timeMs, values });
    const legend = this.#seriesNames.map((name, index) =>
      createElement('span', `series-${index}`, createElement('strong', '', formatNumber(values[index])), ` ${name}`));
    showContent(this.#elementId, createElement('div', 'legend', legend), this.#drawSamples(timeMs));
  }

  #drawSamples(nowMs) {
    const maxValue = roundUp(Math.max(1, ...this.#samples.flatMap((sample) => sample.values)));
    const spanMs = Math.max(MIN_SPAN_MS, nowMs - this.#samples[0].timeMs);
    const getX = (timeMs) => WIDTH - ((nowMs - timeMs) / spanMs) * (WIDTH - LEFT);
    const getY = (value) => BOTTOM - (value / maxValue) * (BOTTOM - TOP);
    const axis = [0, maxValue / 2, maxValue].flatMap((value) => [
      createShape('line', { x1: LEFT, x2: WIDTH, y1: getY(value), y2: getY(value) }),
      createShape('text', { x: LEFT - 6, y: getY(value) + 4, 'text-anchor': 'end' }, formatNumber(value)),
    ]);
    const lines = this.#seriesNames.map((_, index) =>
      createShape('polyline', {
        class: `series-${index}`,
        points: this.#samples.map((sample) => `${getX(sample.timeMs)},${getY(sample.values[index])}`).join(' '),
      }));
    return createShape(
      'svg',
      { viewBox: `0 0 ${WIDTH} ${HEIGHT}`, 'aria-hidden': true },
      ...axis,
      createShape('text', { x: LEFT, y: HEIGHT - 3 }, `${Math.round(spanMs / 1000)} s ago`),
      createShape('text', { x: WIDTH, y: HEIGHT - 3, 'text-anchor': 'end' }, 'now'),
      ...lines);
  }
}

/** Rounds up to 1, 2 or 5 times a power of ten. */
function roundUp(value) {
  const magnitude = 10 ** Math.floor(Math.log10(value));
  return magnitude * [1, 2, 5, 10].find((factor) => factor * magnitude >= value);
}

function createShape(tagName, attributes, ...children) {
  const shape = document.createElementNS('http://www.w3.org/2000/svg', tagName);
  Object.entries(attributes).forEach(([name, value]) => shape.setAttribute(name, value));
  shape.append(...children);
  return shape;
}
