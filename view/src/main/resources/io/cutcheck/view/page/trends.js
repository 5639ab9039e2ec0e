// Plots each query over the batches: the share of runs that failed or reached it, or its peak.
// Loaded only where needed.
import uPlot from 'uplot';
import { html, link, number, refill } from 'page/dom.js';

const HEIGHT = 110;

document.head.append(html('link', { rel: 'stylesheet', href: 'page/uplot.css' }));

/** A canvas can't use the style sheet's colours, so each is resolved on an element. */
const colour = (element, name) => () => getComputedStyle(element.querySelector(name)).color;

const percent = (part, whole) => (whole ? (100 * part) / whole : null);
const percentTick = (tick) => `${Number(tick.toPrecision(3))}%`;
const withZero = (_, least, most) => [Math.min(0, least * 1.1), Math.max(0, most * 1.1) || 1];
const worst = ({ peak }) => (peak ? peak[peak.of === 'lowest' ? 'min' : 'max'] : null);

/** What is plotted of a query's results in one batch: a line for each of `values`, the first in bold. */
const FAILURES = {
  title: 'Failures', tick: percentTick, isBad: ({ failed }) => failed,
  // No failure in a part of the runs is not a rate of 0%.
  values: [({ failed, decided, doubt }) => (failed || !doubt ? percent(failed, decided) : null)],
  words: ({ failed, decided }) => `${number(failed)} of ${number(decided)}`,
};
const COVERAGE = {
  title: 'Coverage', tick: percentTick, isBad: ({ unreached }) => unreached,
  values: [({ reached = 0, decided }) => percent(reached, decided)],
  words: ({ reached, decided }) => `${number(reached ?? 0)} of ${number(decided)}`,
};
const PEAKS = {
  title: 'Peaks', isBad: () => false,
  tick: (tick) => tick.toLocaleString('en-US', { notation: 'compact', maximumSignificantDigits: 3 }),
  values: [worst, ({ peak }) => peak?.median ?? null],
  words: (point) => (point.peak ? `${number(worst(point))}, median ${number(point.peak.median)},` : 'no peak'),
};

/** A query's results in one batch. Its `doubt` says why they are not those of a whole night. */
function pointOf(name, { suite, runs, short, queries }) {
  const point = queries.find((query) => query.name === name);
  if (!point && suite) return { decided: 0, doubt: 'not asked' };
  const open = runs - (point?.decided ?? 0);
  const doubt = [open > 0 && `${number(open)} undecided`, short && 'short'].filter(Boolean).join(', ');
  return { decided: 0, ...point, doubt };
}

function plotCard(name, measure, batches, plots) {
  const points = batches.map((batch) => pointOf(name, batch));
  const words = (at) => `${[points[at].decided > 0 && measure.words(points[at]), points[at].doubt]
    .filter(Boolean).join(', ').replace(',,', ',') || 'no runs'} in ${batches[at].batch}`;
  const latest = batches.length - 1;
  const caption = html('span.quiet', words(latest));
  const area = html('div.plot', { role: 'img', 'aria-label': `${measure.title} of ${name}: ${batches.map((_, at) => words(at)).join('; ')}` });
  const card = html(`section.card.trend.${measure.isBad(points[latest]) ? 'failed' : points[latest].doubt ? 'warned' : 'passed'}`,
    html('div.top', html('h3', name), caption), area);
  const line = (_, at) => (at
    ? { stroke: colour(card, '.quiet'), width: 1, dash: [4, 3], points: { show: false } }
    : { stroke: colour(card, 'h3'), width: 2, points: { show: true, size: 5, fill: colour(card, 'h3') } });
  plots.push(() => {
    const plot = new uPlot({
      width: area.clientWidth, height: HEIGHT, legend: { show: false }, padding: [8, 12, 0, 0],
      cursor: { y: false, drag: { x: false } },
      scales: { x: { time: false }, y: { range: withZero } },
      series: [{}, ...measure.values.map(line)],
      axes: [{ size: 8, values: (_, ticks) => ticks.map(() => ''), grid: { show: false }, ticks: { show: false } }, {
        size: 46, space: 28, stroke: colour(card, '.quiet'), grid: { stroke: '#8883', width: 1 }, ticks: { show: false },
        values: (_, ticks) => ticks.map(measure.tick),
      }],
      hooks: { setCursor: [({ cursor }) => (caption.textContent = words(cursor.idx ?? latest))] },
    }, [batches.map((_, at) => at), ...measure.values.map((value) => points.map((point) => value(point)?.valueOf() ?? null))], area);
    plot.over.addEventListener('click', () => (location.hash = link('batches', batches[plot.cursor.idx ?? latest].batch)));
    return plot;
  });
  return card;
}

/** One point for each batch. A query's is from the version in which it failed most, so no experiment hides a failure. */
const byBatch = (counted) => [...new Set(counted.map(({ batch }) => batch))].map((name) => {
  const versions = counted.filter(({ batch }) => batch === name);
  const gravity = ({ failed, unreached }) => failed || Number(Boolean(unreached));
  const queries = new Map();
  for (const query of versions.flatMap((version) => version.queries)) {
    if (!queries.has(query.name) || gravity(query) > gravity(queries.get(query.name))) queries.set(query.name, query);
  }
  return { ...versions[0], queries: [...queries.values()] };
});

let stopEarlier = () => {};

/** `counted` are the results of batches, oldest first. Each line and suite gets its own plots, and a batch without a suite is in all those of its line. */
export function drawTrends(element, counted, signal) {
  stopEarlier();
  const makers = [];
  const bareName = ({ suite }) => suite?.replace(/@(v\d+|draft-[0-9a-f]+)$/, '');
  // They are drawn in reverse, so what has no line comes last.
  const series = [...new Set([undefined, ...counted.map(({ line }) => line)])].flatMap((line) => {
    const nights = counted.filter((batch) => batch.line === line);
    return [...new Set(nights.map(bareName))].filter(Boolean).map((name) =>
      [line ? `${name} on ${line}` : name, byBatch(nights.filter((batch) => !batch.suite || bareName(batch) === name))]);
  });
  refill(element, series.filter(([, batches]) => batches.length > 1).reverse().map(([suite, batches]) => {
    const failures = (name, batch) => batch.queries.find((query) => query.name === name)?.failed ?? 0;
    const namesOf = (test) => [...new Set(batches.flatMap(({ queries }) => queries.filter(test).map(({ name }) => name)))];
    const section = (title, measure, chosen) => chosen.length > 0
      && [html('h2', title), html('div.trends', chosen.map((name) => plotCard(name, measure, batches, makers)))];
    const names = namesOf(({ peak, reached }) => !peak && reached == null);
    // How far the last night is from the mean of the others, in units of the noise of such a count.
    const change = (name) => {
      const counts = batches.map((batch) => failures(name, batch));
      const last = counts.pop();
      const runs = batches.slice(0, -1).reduce((sum, batch) => sum + batch.runs, 0);
      const expected = (counts.reduce((sum, count) => sum + count, 0) * batches.at(-1).runs) / (runs || 1);
      return Math.abs(last - expected) / Math.sqrt(expected + 1);
    };
    const isOpen = (name) => !['', 'not asked'].includes(pointOf(name, batches.at(-1)).doubt);
    const hasPoint = (name) => batches.some((batch) => FAILURES.values[0](pointOf(name, batch)) != null);
    const failing = names.filter((name) => isOpen(name) || batches.some((batch) => failures(name, batch)))
      .sort((a, b) => change(b) - change(a));
    const range = `of ${suite}, from ${batches[0].batch} to ${batches.at(-1).batch}`;
    return [section(`Runs that failed each query ${range}`, FAILURES, failing.filter(hasPoint)),
      !failing.every(hasPoint) && html('p.note.warned', `No batch has decided these queries ${range} in all its runs: ${failing.filter((name) => !hasPoint(name)).join(', ')}.`),
      names.length > failing.length && html('p.quiet',
        `No checked run failed these queries ${range}: ${names.filter((name) => !failing.includes(name)).join(', ')}.`),
      section(`Peaks of ${suite}: the worst run, and the median`, PEAKS, namesOf(({ peak }) => peak)),
      section(`Runs that reached each state of ${suite}`, COVERAGE, namesOf(({ reached }) => reached != null))];
  }));
  const plots = makers.map((make) => make());
  const redraw = () => plots.forEach((plot) => {
    plot.setSize({ width: plot.root.parentNode.clientWidth, height: HEIGHT });
    plot.redraw(true, true);
  });
  const themed = new MutationObserver(redraw);
  themed.observe(document.documentElement, { attributes: true });
  addEventListener('resize', redraw);
  stopEarlier = () => {
    themed.disconnect();
    removeEventListener('resize', redraw);
    plots.splice(0).forEach((plot) => plot.destroy());
  };
  signal.addEventListener('abort', stopEarlier);
}
