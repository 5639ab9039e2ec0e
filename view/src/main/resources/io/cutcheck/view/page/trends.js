// Plots, for each query, the share of runs that failed in each batch. Loaded only where needed.
import uPlot from 'uplot';
import { html, link, number, refill } from 'page/dom.js';

const HEIGHT = 110;

document.head.append(html('link', { rel: 'stylesheet', href: 'page/uplot.css' }));

/** A canvas can't use the style sheet's colours, so each is resolved on an element. */
const colour = (element, name) => () => getComputedStyle(element.querySelector(name)).color;

const share = ({ failed, decided }) => (decided ? (100 * failed) / decided : null);

function plotCard(name, batches, plots) {
  const points = batches.map((batch) => batch.queries.find((query) => query.name === name) ?? { decided: 0 });
  const words = (at) => (points[at].decided
    ? `${number(points[at].failed)} of ${number(points[at].decided)} in ${batches[at].batch}` : `not asked in ${batches[at].batch}`);
  const latest = batches.length - 1;
  const caption = html('span.quiet', words(latest));
  const area = html('div.plot', { role: 'img', 'aria-label': `Failures of ${name}: ${batches.map((_, at) => words(at)).join('; ')}` });
  const card = html(`section.card.trend.${points[latest].failed ? 'failed' : 'passed'}`,
    html('div.top', html('h3', name), caption), area);
  plots.push(() => {
    const plot = new uPlot({
      width: area.clientWidth, height: HEIGHT, legend: { show: false }, padding: [8, 12, 0, 0],
      cursor: { y: false, drag: { x: false } },
      scales: { x: { time: false }, y: { range: (_, __, most) => [0, most * 1.1 || 1] } },
      series: [{}, { stroke: colour(card, 'h3'), width: 2, points: { show: true, size: 5, fill: colour(card, 'h3') } }],
      axes: [{ size: 8, values: (_, ticks) => ticks.map(() => ''), grid: { show: false }, ticks: { show: false } }, {
        size: 46, space: 28, stroke: colour(card, '.quiet'), grid: { stroke: '#8883', width: 1 }, ticks: { show: false },
        values: (_, ticks) => ticks.map((tick) => `${Number(tick.toPrecision(3))}%`),
      }],
      hooks: { setCursor: [({ cursor }) => (caption.textContent = words(cursor.idx ?? latest))] },
    }, [batches.map((_, at) => at), points.map(share)], area);
    plot.over.addEventListener('click', () => (location.hash = link('batches', batches[plot.cursor.idx ?? latest].batch)));
    return plot;
  });
  return card;
}

let stopEarlier = () => {};

/** `counted` are the results of batches, oldest first. Each suite gets its own plots. */
export function drawTrends(element, counted, signal) {
  stopEarlier();
  const makers = [];
  const suites = [...Map.groupBy(counted, ({ suite }) => suite.replace(/@(v\d+|draft-[0-9a-f]+)$/, ''))];
  refill(element, suites.filter(([, batches]) => batches.length > 1).reverse().map(([suite, batches]) => {
    const failures = (name, batch) => batch.queries.find((query) => query.name === name)?.failed ?? 0;
    const names = [...new Set(batches.flatMap(({ queries }) => queries.map(({ name }) => name)))];
    const failing = names.filter((name) => batches.some((batch) => failures(name, batch)))
      .sort((a, b) => failures(b, batches.at(-1)) - failures(a, batches.at(-1)));
    return [html('h2', `Runs that failed each query of ${suite}, from ${batches[0].batch} to ${batches.at(-1).batch}`),
      html('div.trends', failing.map((name) => plotCard(name, batches, makers))),
      names.length > failing.length && html('p.quiet',
        `No run failed these: ${names.filter((name) => !failing.includes(name)).join(', ')}.`)];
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
