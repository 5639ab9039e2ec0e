// The first screen: each batch's results, newest first; each query's trend; and a way to any run.
import { load, poll } from 'page/api.js';
import { HIDDEN } from 'page/issues.js';
import { errorNote, html, link, number, path, plural, refill, refresh, table } from 'page/dom.js';
import { gateBadge, loadResults, shortBadge, suitesThatCount } from 'page/standing.js';
import { badge, bar } from 'page/status.js';

/** Counting a batch reads a record for each of its runs, so older ones are only listed. */
const MOST_COUNTED = 14;
const MOST_LISTED = 200;
const LONGEST_KEPT_MILLIS = 30_000;

export const runChips = (runs, target) =>
  html('span.chips', runs.map((run) =>
    target ? html('a.chip', { href: target(run) }, run) : html('span.chip', run)));

export const runFinder = () => html('input', {
  placeholder: 'Open a run by name', 'aria-label': 'Open a run by name',
  onkeydown: ({ key, target }) => {
    if (key === 'Enter' && target.value.trim()) location.hash = link('runs', target.value.trim());
  },
});

/** Of every suite, since any may have failed. */
async function resultsOf(batch, signal) {
  const suites = suitesThatCount(await load(`${path('v1', 'batches', batch)}?limit=1`, { signal }));
  const own = suites.filter((suite) => suite !== HIDDEN);
  return Object.assign(await loadResults(batch, own, signal), { hasHidden: own.length < suites.length });
}

const resultsCell = (results, _, all) => {
  const { suite, failed, doubtful, running, passed, queries } = results;
  return html('div.results',
    bar([['failed', failed], ['warned', doubtful], ['running', running], ['passed', passed]]),
    gateBadge(results), shortBadge(results.short),
    [['failed', failed, 'failed'], ['failed', queries.filter(({ unreached }) => unreached).length, 'never reached'],
      ['warned', doubtful, 'in doubt'], ['running', running, 'running'], ['passed', passed, 'passed']]
      .map(([kind, count, words]) => count > 0 && badge(kind, `${number(count)} ${words}`)),
    all.length > 1 && html('span.quiet', suite));
};

/** What the list alone says of a batch. */
const listedCell = ({ rejected, short }, words) => html('div.listed',
  rejected > 0 && badge('rejected', `${number(rejected)} rejected`), ' ', shortBadge(short), ' ', html('span.quiet', words));

/** `counted` is undefined until the batch is counted. */
function cell(batch, counted, at) {
  if (at >= MOST_COUNTED) return listedCell(batch, '');
  if (counted?.error) return errorNote(counted.error);
  if (counted?.results.length) return [counted.results.map(resultsCell), counted.results.hasHidden && badge('warned', 'a hidden suite')];
  return listedCell(batch, counted ? 'not checked' : 'counting…');
}

/** `cellsOf` gives the elements for a batch's count of runs and its results. */
const batchTable = (batches, cellsOf) => (batches.length
  ? table(['Batch', 'Started', 'Runs', 'Results'], batches.map((batch) => [
    [html('a.name', { href: link('batches', batch.name) }, batch.name),
      (batch.line || batch.base) && html('span.quiet', batch.line ? ` on ${batch.line}` : ` against ${batch.base}`)],
    new Date(batch.created).toLocaleString([], { dateStyle: 'medium', timeStyle: 'short' }),
    ...cellsOf(batch.name),
  ]))
  : html('p.card', 'None yet. Make one with ', html('code', 'cutcheck submit RUN… --server URL --suite FILE --batch NAME')));

/** A mute or another batch's night may change what the gate says of a batch that has not changed, so an excuse is never kept. */
const isCurrent = (counted, batch) => counted?.of === JSON.stringify(batch) && !counted.error
  && performance.now() - counted.at < LONGEST_KEPT_MILLIS
  && !counted.results.some(({ running, gate }) => running || gate.state === 'excused');

/** A batch that lacks runs, and has none that was checked, may have been meant for any suite of its line. */
const trendPoints = (batches, counted) => batches.slice(0, MOST_COUNTED).reverse().flatMap(({ name, line, rejected, short }) => {
  const { results } = counted.get(name);
  const points = results.length || !(line && (rejected || short)) ? results : [{ batch: name, runs: rejected, short, queries: [] }];
  return points.map((point) => ({ ...point, line }));
});

export async function homeScreen({ show, signal }) {
  const [list, trends, stored] = [html('div'), html('div'), html('div')];
  const counted = new Map();
  let [batches, listed, cells, drawn] = [];

  const loadList = async () => ({ batches } = await load(`/v1/batches?limit=${MOST_LISTED}`, { signal }));

  // The links stay while counts come in, so that no click is lost.
  function drawList() {
    if (listed !== (listed = JSON.stringify(batches.map(({ name, line, base }) => [name, line, base])))) {
      cells = new Map(batches.map(({ name }) => [name, [html('div'), html('div')]]));
      refresh(list, batchTable(batches, (name) => cells.get(name)));
    }
    batches.forEach((batch, at) => {
      const [runs, results] = cells.get(batch.name);
      refill(runs, number(batch.runs + batch.expired + batch.rejected));
      refill(results, cell(batch, counted.get(batch.name), at));
    });
  }

  /** Fills each row as its counts come, newest first, and then draws the trends. */
  async function count() {
    for (const batch of batches.slice(0, MOST_COUNTED).filter((one) => !isCurrent(counted.get(one.name), one))) {
      const found = await resultsOf(batch.name, signal).then((results) => ({ results }), (error) => ({ results: [], error }));
      counted.set(batch.name, { ...found, of: JSON.stringify(batch), at: performance.now() });
      drawList();
    }
    drawList();
    const points = trendPoints(batches, counted);
    if (points.length > 1 && drawn !== (drawn = JSON.stringify(points))) {
      (await import('page/trends.js')).drawTrends(trends, points, signal);
    }
  }

  await loadList();
  drawList();
  show([], html('div.heading', html('h1', 'Batches'), runFinder()), html('div.home', list, trends), stored);
  load('/v1/runs?limit=40', { signal })
    .then(({ count: all, runs }) => refill(stored, html('h2', plural(all, 'stored run')), runChips(runs, (run) => link('runs', run))))
    .catch((error) => refill(stored, errorNote(error)));
  let isFirst = true;
  poll(signal, async () => {
    if (!isFirst) await loadList();
    isFirst = false;
    await count();
    return 5;
  }).catch((error) => refill(trends, errorNote(error)));
}
