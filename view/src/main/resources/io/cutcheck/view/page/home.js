// The first screen: each batch's results, newest first; each query's trend; and a way to any run.
import { load, poll } from 'page/api.js';
import { HIDDEN } from 'page/issues.js';
import { errorNote, html, inBatch, link, number, path, plural, refill, refresh, table } from 'page/dom.js';
import { gateBadge, loadResults, missingRuns, shortBadge, suitesThatCount } from 'page/standing.js';
import { badge, bar } from 'page/status.js';

/** Counting a batch reads a record for each of its runs, so only the latest of each kind are counted, and older ones are only listed. */
const MOST_COUNTED = 14;
const MOST_REJECTED = 10_000;
const MOST_LINES = 6;
const MOST_LISTED = 200;
const LONGEST_KEPT_MILLIS = 30_000;

export const runChips = (runs, target) =>
  html('span.chips', runs.map((run) =>
    target ? html('a.chip', { href: target(run) }, run) : html('span.chip', run)));

/** A batch has a run as RUN@BATCH if another had that name, and so on. */
async function nameIn(batch, run) {
  for (const name of [run, `${run}@${batch}`, `${run}@${batch}@${batch}`]) {
    const about = await load(path('v1', 'runs', name)).catch((error) => (error.status < 500 ? null : Promise.reject(error)));
    if (about?.batches.includes(batch)) return name;
  }
  const { rejected } = await load(`${path('v1', 'batches', batch)}?limit=${MOST_REJECTED}`);
  const found = rejected.find((one) => [run, `${run}@${batch}`].includes(one.run));
  throw new Error(found ? `The run ${run} was rejected: ${found.problem.message}` : `The batch ${batch} has no stored run ${run}.`);
}

/** Among a batch's runs, or else among all. */
export const runFinder = (batch) => html('input', {
  placeholder: 'Open a run by name', 'aria-label': 'Open a run by name',
  onkeydown: async ({ key, target }) => {
    const run = target.value.trim();
    if (key !== 'Enter' || !run) return;
    target.parentNode.querySelector('.note')?.remove();
    try {
      location.hash = inBatch(batch, link('runs', batch ? await nameIn(batch, run) : run));
    } catch (error) {
      target.after(errorNote(error));
    }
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
    bar([['failed', failed], ['warned', doubtful], ['running', running], ['passed', passed], ['missing', missingRuns(results) || (results.short ? 1 : 0)]]),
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
function cell(batch, counted, isWanted) {
  if (!isWanted) return listedCell(batch, '');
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

/** Pull requests stand apart, however many there are. */
const batchTables = (batches, cellsOf) => {
  const [trials, others] = [batches.filter(({ base }) => base), batches.filter(({ base }) => !base)];
  return [(others.length > 0 || !trials.length) && batchTable(others, cellsOf),
    trials.length > 0 && html('section.trials', html('h2', 'Pull requests and experiments'), batchTable(trials, cellsOf))];
};

/** The latest of each line, of the pull requests, and of the rest, so that none crowds the others out. */
function wantedOf(batches) {
  const lines = [...new Set(batches.map(({ line }) => line).filter(Boolean))].slice(0, MOST_LINES);
  const seen = new Map();
  return batches.filter(({ line, base }) => {
    const kind = lines.includes(line) ? line : Boolean(base);
    seen.set(kind, (seen.get(kind) ?? 0) + 1);
    return seen.get(kind) <= MOST_COUNTED;
  });
}

/** A batch's first gate does not show in the list, so a recent one that has had none is asked again. */
const isCurrent = (counted, batch, at) => counted?.of === JSON.stringify(batch) && !counted.error
  && performance.now() - counted.at < LONGEST_KEPT_MILLIS
  && !counted.results.some(({ running, gate }) => running || (gate.source === 'preview' && at < MOST_COUNTED));

/** A batch that lacks runs, and has none that was checked, may have been meant for any suite of its line. */
const trendPoints = (batches, counted) => batches.filter(({ base }) => !base).reverse().flatMap(({ name, line, rejected, short }) => {
  const { results } = counted.get(name);
  const points = results.length || !(line && (rejected || short)) ? results : [{ batch: name, runs: rejected, short, queries: [] }];
  return points.map((point) => ({ ...point, line }));
});

export async function homeScreen({ show, signal }) {
  const [list, trends, stored] = [html('div'), html('div'), html('div')];
  const counted = new Map();
  let [batches, wanted, listed, cells, drawn] = [];

  async function loadList() {
    const latest = async (filter) => (await load(`/v1/batches?limit=${MOST_LISTED}${filter}`, { signal })).batches;
    const all = await latest('');
    const nights = all.length < MOST_LISTED ? [] : await latest('&nights=true');
    batches = [...new Map([...all, ...nights].map((batch) => [batch.name, batch])).values()];
    wanted = wantedOf(batches);
  }

  // The links stay while counts come in, so that no click is lost.
  function drawList() {
    if (listed !== (listed = JSON.stringify(batches.map(({ name, line, base }) => [name, line, base])))) {
      cells = new Map(batches.map(({ name }) => [name, [html('div'), html('div')]]));
      refresh(list, batchTables(batches, (name) => cells.get(name)));
    }
    for (const batch of batches) {
      const [runs, results] = cells.get(batch.name);
      refill(runs, number(batch.runs + batch.expired + batch.rejected));
      refill(results, cell(batch, counted.get(batch.name), wanted.includes(batch)));
    }
  }

  /** Fills each row as its counts come, newest first, and then draws the trends. */
  async function count() {
    for (const batch of wanted.filter((one, at) => !isCurrent(counted.get(one.name), one, at))) {
      const found = await resultsOf(batch.name, signal).then((results) => ({ results }), (error) => ({ results: [], error }));
      counted.set(batch.name, { ...found, of: JSON.stringify(batch), at: performance.now() });
      drawList();
    }
    drawList();
    const points = trendPoints(wanted, counted);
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
