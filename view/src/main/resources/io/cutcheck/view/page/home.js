// The first screen: each batch's results, newest first; each query's trend; and a way to any run.
import { load, poll } from 'page/api.js';
import { errorNote, html, link, number, path, plural, refill, table } from 'page/dom.js';
import { ownSuites } from 'page/query-box.js';
import { badge, bar } from 'page/status.js';

/** Counting a batch reads a record for each of its runs, so older ones are only listed. */
const MOST_COUNTED = 14;
const MOST_LISTED = 200;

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
  const { suites } = await load(`${path('v1', 'batches', batch)}?limit=1`, { signal });
  const all = [];
  for (const suite of ownSuites(suites)) {
    all.push(await load(path('v1', 'batches', batch, 'checks', suite, 'results'), { signal }));
  }
  return all;
}

const isOpen = ({ results }) => results.some(({ running }) => running);

const resultsCell = ({ suite, failed, doubtful, running, passed, queries }, _, all) => html('div.results',
  bar([['failed', failed], ['warned', doubtful], ['running', running], ['passed', passed]]),
  [['failed', failed, 'failed'], ['failed', queries.filter(({ unreached }) => unreached).length, 'never reached'],
    ['warned', doubtful, 'in doubt'], ['running', running, 'running'], ['passed', passed, 'passed']]
    .map(([kind, count, words]) => count > 0 && badge(kind, `${number(count)} ${words}`)),
  all.length > 1 && html('span.quiet', suite));

/** Fills each row as its counts come, newest first, and then draws the trends. */
async function count(rows, trends, signal) {
  let drawn;
  await poll(signal, async () => {
    for (const row of rows.filter((one) => !one.results?.length || isOpen(one))) {
      row.results = await resultsOf(row.name, signal).catch((error) => {
        if (error.status !== 404) throw error;
        return [];
      });
      refill(row.cell, row.results.length ? row.results.map(resultsCell) : html('span.quiet', 'not checked'));
    }
    const counted = rows.flatMap((row) => row.results).reverse();
    if (counted.length > 1 && drawn !== (drawn = JSON.stringify(counted))) {
      (await import('page/trends.js')).drawTrends(trends, counted, signal);
    }
    return rows.some(isOpen) && 5;
  });
}

export async function homeScreen({ show, signal }) {
  const { batches } = await load(`/v1/batches?limit=${MOST_LISTED}`, { signal });
  const rows = batches.map((batch, at) => ({ ...batch, cell: html('div', at < MOST_COUNTED && html('span.quiet', 'counting…')) }));
  const [trends, stored] = [html('div'), html('div')];
  show([], html('div.heading', html('h1', 'Batches'), runFinder()),
    html('div.home',
      batches.length
        ? table(['Batch', 'Started', 'Runs', 'Results'], rows.map((batch) => [
          html('a.name', { href: link('batches', batch.name) }, batch.name),
          new Date(batch.created).toLocaleString([], { dateStyle: 'medium', timeStyle: 'short' }),
          number(batch.runs), batch.cell,
        ]))
        : html('p.card', 'None yet. Make one with ',
          html('code', 'cutcheck submit RUN… --server URL --suite FILE --batch NAME')),
      trends),
    stored);
  load('/v1/runs?limit=40', { signal })
    .then(({ count: all, runs }) => refill(stored, html('h2', plural(all, 'stored run')), runChips(runs, (run) => link('runs', run))))
    .catch((error) => refill(stored, errorNote(error)));
  count(rows.slice(0, MOST_COUNTED), trends, signal).catch((error) => refill(trends, errorNote(error)));
}
