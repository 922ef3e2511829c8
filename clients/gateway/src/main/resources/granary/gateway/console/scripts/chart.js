/** Charts of the last minute, with one value for each second. A null is a second of which nothing is known. */

import { h, svg } from './dom.js';
import { compact } from './format.js';

const HEIGHT = 100;

export function barChart(label, values) {
  const top = roundUp(Math.max(10, ...values));
  const bars = values.map((value, at) => (value ? `M${at + 0.15} ${HEIGHT}V${y(value, top)}h.7V${HEIGHT}z` : ''));
  return frame(label, values.length, top, svg('path.bars', { d: bars.join('') }));
}

/** A line, and a band from there up to each second's highest value. */
export function lineChart(label, values, highest) {
  const top = roundUp(Math.max(100, ...highest));
  const point = (series) => (at) => `${at + 0.5} ${y(series[at], top)}`;
  const runs = unbrokenRuns(values);
  const line = runs.map((run) => `M${run.map(point(values)).join('L')}h0`);
  const band = runs.map((run) => `M${[...run.map(point(values)), ...run.toReversed().map(point(highest))].join('L')}z`);
  return frame(label, values.length, top, [
    svg('path.band', { d: band.join('') }),
    svg('path.line', { d: line.join('') }),
  ]);
}

function frame(label, length, top, marks) {
  const width = Math.max(1, length);
  const grid = svg('path.grid', { d: [0, HEIGHT / 2, HEIGHT].map((level) => `M0 ${level}h${width}`).join('') });
  return h(
    'div.chart',
    { role: 'img', 'aria-label': label },
    svg('svg', { viewBox: `0 0 ${width} ${HEIGHT}`, preserveAspectRatio: 'none' }, grid, marks),
    h(
      'div.scale',
      [top, top / 2, 0].map((level) => h('span', compact(level))),
    ),
    h('div.span', h('span', 'A minute earlier'), h('span', 'Newest seal')),
  );
}

/** Samples come about once a second, so one second without any does not break the line. */
function unbrokenRuns(values) {
  const runs = [];
  values.forEach((value, at) => {
    if (value === null) return;
    if (at - runs.at(-1)?.at(-1) <= 2) runs.at(-1).push(at);
    else runs.push([at]);
  });
  return runs;
}

function y(value, top) {
  return (HEIGHT * (1 - value / top)).toFixed(1);
}

function roundUp(value) {
  const power = 10 ** Math.floor(Math.log10(value));
  return power * [1, 1.2, 1.6, 2, 3, 4, 6, 8, 10].find((step) => step * power >= value);
}
