// What only many runs can show of a query: the spread of a peak, or how often a state was reached.
import { html, number, plural } from 'page/dom.js';

/** The range of the values, with the middle eight tenths as a box and the median as a line. */
function box({ min, p10, median, p90, max }) {
  const at = (value) => `${max > min ? (100 * (value - min)) / (max - min) : 50}%`;
  return html('span.box', { 'aria-hidden': true },
    html('i', { style: { left: at(p10), right: `calc(100% - ${at(p90)})` } }),
    html('b', { style: { left: at(median) } }));
}

/** `target` gives a run's link. */
export const peakSpread = (peak, target) => html('div.spread',
  html('span', number(peak.min), box(peak), number(peak.max), html('span.quiet', ` median ${number(peak.median)}`)),
  html('span.chips', html('span.quiet', peak.of === 'lowest' ? 'lowest in' : 'highest in'), peak.worst.map(({ run, value }) =>
    html('a.chip', { href: target(run) }, run, html('span.quiet', ` ${number(value)}`)))));

export function coverage({ counts, unreached }) {
  const runs = Object.values(counts).reduce((sum, count) => sum + count, 0);
  return unreached
    ? html('p.note.failed', `Expected to hold sometimes, but it held in none of the ${plural(runs, 'run')}.`)
    : html('p.spread', `Reached in ${number(counts.held ?? 0)} of ${plural(runs, 'run')}.`);
}
