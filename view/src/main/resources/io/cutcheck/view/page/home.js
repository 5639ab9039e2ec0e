// The first screen: the batches, newest first, and a way to any run.
import { load } from 'page/api.js';
import { html, link, number, plural, table } from 'page/dom.js';
import { badge } from 'page/status.js';

export const runChips = (runs, target) =>
  html('span.chips', runs.map((run) =>
    target ? html('a.chip', { href: target(run) }, run) : html('span.chip', run)));

export const runFinder = () => html('input', {
  placeholder: 'Open a run by name', 'aria-label': 'Open a run by name',
  onkeydown: ({ key, target }) => {
    if (key === 'Enter' && target.value.trim()) location.hash = link('runs', target.value.trim());
  },
});

export async function homeScreen({ show, signal }) {
  const [{ batches }, stored] = await Promise.all(
    [load('/v1/batches', { signal }), load('/v1/runs?limit=40', { signal })]);
  show([], html('h1', 'Batches'),
    batches.length
      ? table(['Batch', 'Started', 'Runs', ''], batches.map((batch) => [
        html('a.name', { href: link('batches', batch.name) }, batch.name),
        new Date(batch.created).toLocaleString(),
        number(batch.runs),
        batch.rejected > 0 && badge('rejected', `${number(batch.rejected)} rejected`),
      ]))
      : html('p.card', 'None yet. Make one with ',
        html('code', 'cutcheck submit RUN… --server URL --suite FILE --batch NAME')),
    html('div.heading', html('h2', plural(stored.count, 'stored run')), runFinder()),
    runChips(stored.runs, (run) => link('runs', run)));
}
