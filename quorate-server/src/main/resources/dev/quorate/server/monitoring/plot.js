import { createElement, formatNumber, formatTime, showContent } from './elements.js';

const MIN_SPAN_MS = 60_000;
const WIDTH = 420;
const HEIGHT = 130;
const LEFT = 52;
const RIGHT = WIDTH - 2;
const TOP = 8;
const BOTTOM = HEIGHT - 18;

/** A line plot. Its legend has the values under the pointer, or else the latest ones. */
export class Plot {
  #elementId;
  #series;
  #samples = [];
  #markerTimesMs = [];
  #pointerX = null;

  /** `labelsByField` maps the fields of a sample to the labels of their series. */
  constructor(elementId, labelsByField) {
    this.#elementId = elementId;
    this.#series = Object.entries(labelsByField);
    const element = document.getElementById(elementId);
    element.addEventListener('pointermove', (event) => {
      const bounds = element.getBoundingClientRect();
      this.#pointerX = ((event.clientX - bounds.left) / bounds.width) * WIDTH;
      this.#drawPlot();
    });
    element.addEventListener('pointerleave', () => {
      this.#pointerX = null;
      this.#drawPlot();
    });
  }

  showSamples(samples, markerTimesMs) {
    this.#samples = samples;
    this.#markerTimesMs = markerTimesMs;
    this.#drawPlot();
  }

  #drawPlot() {
    const samples = this.#samples;
    if (samples.length === 0) {
      showContent(this.#elementId, createElement('p', 'muted', 'The first sample is taken 10 s after the start.'));
      return;
    }
    const endMs = samples.at(-1).time_ms;
    const startMs = Math.min(samples[0].time_ms, endMs - MIN_SPAN_MS);
    const maxValue = roundUp(Math.max(1, ...samples.flatMap((sample) => this.#series.map(([field]) => sample[field]))));
    const getX = (timeMs) => LEFT + ((timeMs - startMs) / (endMs - startMs)) * (RIGHT - LEFT);
    const getY = (value) => BOTTOM - (value / maxValue) * (BOTTOM - TOP);
    const createVerticalLine = (timeMs, className) =>
      createShape('line', { class: className, x1: getX(timeMs), x2: getX(timeMs), y1: TOP, y2: BOTTOM });
    const selected = samples.find((sample) => getX(sample.time_ms) >= (this.#pointerX ?? WIDTH));
    const svg = createShape(
      'svg',
      { viewBox: `0 0 ${WIDTH} ${HEIGHT}`, 'aria-hidden': true },
      ...[0, maxValue / 2, maxValue].flatMap((value) => [
        createShape('line', { x1: LEFT, x2: RIGHT, y1: getY(value), y2: getY(value) }),
        createShape('text', { x: LEFT - 6, y: getY(value) + 4, 'text-anchor': 'end' }, formatNumber(value)),
      ]),
      createShape('text', { x: LEFT, y: HEIGHT - 3 }, formatTime(startMs)),
      createShape('text', { x: RIGHT, y: HEIGHT - 3, 'text-anchor': 'end' }, formatTime(endMs)),
      ...this.#markerTimesMs.filter((timeMs) => timeMs >= startMs).map((timeMs) => createVerticalLine(timeMs, 'marker')),
      ...(selected ? [createVerticalLine(selected.time_ms, 'cursor')] : []),
      ...this.#series.map(([field], index) =>
        createShape('path', { class: `series-${index}`, d: createPathData(samples, field, getX, getY) })));
    showContent(this.#elementId, this.#createLegend(selected), svg);
  }

  #createLegend(selected) {
    const sample = selected ?? this.#samples.at(-1);
    const values = this.#series.map(([field, label], index) =>
      createElement('span', `series-${index}`, createElement('strong', '', formatNumber(sample[field])), ` ${label}`));
    return createElement('div', 'legend', values, createElement('time', 'muted', selected ? formatTime(sample.time_ms) : ''));
  }
}

/** A null value interrupts the line. A segment starts with a dot, so that a single value is visible. */
function createPathData(samples, field, getX, getY) {
  return samples.map((sample, index) => {
    if (sample[field] === null) {
      return '';
    }
    const point = `${getX(sample.time_ms).toFixed(1)},${getY(sample[field]).toFixed(1)}`;
    return index === 0 || samples[index - 1][field] === null ? `M${point}h0` : `L${point}`;
  }).join('');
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
