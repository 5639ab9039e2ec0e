// One run: its verdicts against a suite, with what needs attention first.
import { poll, load, saved } from 'page/api.js';
import { queryBox } from 'page/query-box.js';
import { workButton } from 'page/cancel.js';
import { html, inBatch, link, path, plural, refresh } from 'page/dom.js';
import { suitesThatCount, suiteTabs, worstOf } from 'page/standing.js';
import { description, severity, kindOf, verdictBadge, warningNotes } from 'page/status.js';

const MOST_SEARCHED = 200;

export const loadReport = (run, suite, signal) =>
  load(path('v1', 'runs', run, 'checks', suite), { key: `report/${run}`, signal });

/** The run's size, its suites, the batch by which the reader came, and the way to it from the first screen. */
export async function aboutRun(run, from, signal) {
  const about = saved
    ? { ...await loadReport(run), batches: [saved.digest.batch], checks: [saved.digest] }
    : await load(path('v1', 'runs', run), { signal });
  const batch = about.batches.length === 1 ? about.batches[0] : about.batches.find((one) => one === from);
  const within = (...segments) => inBatch(about.batches.length > 1 && batch, link('runs', run, ...segments));
  return {
    batch,
    within,
    batches: about.batches,
    suites: about.checks.map((check) => check.suite),
    size: `${plural(about.processes, 'process')}, ${plural(about.events, 'event')}`,
    crumbs: (suite) => {
      const check = suite ? ['checks', suite] : [];
      return [batch && [batch, link('batches', batch, ...check)], [run, within(...check)]]
        .filter(Boolean);
    },
  };
}

function verdictCard(verdict, href) {
  const gist = verdict.reason?.sentences[0] ?? verdict.error?.message.split('\n')[0] ?? verdict.progress
    ?? verdict.warnings?.[0];
  return html(`section.card.tally.${kindOf(verdict)}`,
    html('div.top', html('h3', html('a', { href }, verdict.name)), verdictBadge(verdict)),
    description(verdict), html('pre.query', verdict.query), gist && html('p', gist));
}

const kindOfReport = ({ verdicts, warnings }) =>
  worstOf([...verdicts.map(kindOf), warnings?.length ? 'warned' : 'passed'], (kind) => kind);

/** A run that was rejected is not stored, and only its batch knows of it. */
async function explainMissing(error, run, signal) {
  const { batches } = error.status === 404 ? await load(`/v1/batches?limit=${MOST_SEARCHED}`, { signal }) : { batches: [] };
  for (const { name } of batches.filter(({ rejected }) => rejected > 0)) {
    const { rejected } = await load(`${path('v1', 'batches', name)}?limit=${MOST_SEARCHED}`, { signal });
    const found = rejected.find((one) => [run, `${run}@${name}`].includes(one.run));
    if (found) throw new Error(`The run ${run} of the batch ${name} was rejected: ${found.problem.message}`);
  }
  throw error;
}

/** The suites that are exploratory in one of these batches, and count in none. */
async function onlyAsked(batches, signal) {
  const all = await Promise.all(batches.map((batch) => load(`${path('v1', 'batches', batch)}?limit=1`, { signal }).catch(() => ({ suites: [] }))));
  const counting = all.flatMap(suitesThatCount);
  return all.flatMap(({ exploratory = [] }) => exploratory).filter((suite) => !counting.includes(suite));
}

export async function runScreen({ show, signal, from }, run, wanted) {
  const about = await aboutRun(run, from, signal).catch((error) => explainMissing(error, run, signal));
  const own = about.suites.length > 1 ? about.suites : [];
  const kinds = new Map();
  const asked = own.length ? await onlyAsked(about.batch ? [about.batch] : about.batches, signal) : [];
  const markOne = (name, report) => kinds.set(name, asked.includes(name) ? 'muted' : kindOfReport(report));
  const mark = (suites) => Promise.all(suites.map(async (name) => markOne(name, await loadReport(run, name, signal))));
  await mark(own);
  const suite = wanted ?? worstOf(own, (name) => kinds.get(name)) ?? about.suites[0];
  const [tabs, body] = [html('div'), html('div', html('p.note.unchecked', 'This run has not been checked against a suite.'))];
  const work = workButton(path('v1', 'runs', run, 'checks', suite), update);
  const isOpen = (name) => ['running', 'cancelled', 'error'].includes(kinds.get(name));
  let last;
  let skew;

  async function update() {
    const report = await loadReport(run, suite, signal);
    const { verdicts, warnings } = report;
    markOne(suite, report);
    await mark(own.filter((name) => name !== suite && isOpen(name)));
    skew = verdicts.every((verdict) => verdict.skew === verdicts[0].skew) ? verdicts[0]?.skew : undefined;
    const cards = (passed) => verdicts
      .filter((verdict) => (kindOf(verdict) === 'passed') === passed)
      .sort((a, b) => severity(kindOf(a)) - severity(kindOf(b)))
      .map((verdict) => verdictCard(verdict, about.within('checks', suite, verdict.name)));
    const any = (...statuses) => verdicts.some((verdict) => statuses.includes(verdict.status));
    if (last !== (last = JSON.stringify([verdicts, [...kinds]]))) {
      refresh(tabs, suiteTabs(about.suites, suite, kinds, (name) => about.within('checks', name)));
      refresh(body, warningNotes(warnings), html('h2', 'Verdicts'), cards(false), html('div.brief', cards(true)));
    }
    work.offer(any('running') ? 'Cancel' : any('cancelled', 'failed') && 'Resume');
    // Somebody may ask for what was cancelled again.
    return any('running') ? 1 : (any('cancelled', 'failed') || own.some(isOpen)) && 2;
  }

  if (suite) await poll(signal, update);
  show(about.crumbs(suite), html('div.heading', html('h1', run), html('span.quiet', about.size)),
    !about.batch && about.batches.length > 0 && html('p.chips.batches', 'In the batches ',
      about.batches.map((batch) => html('a.chip', { href: link('batches', batch) }, batch))),
    tabs, queryBox({ run, batch: about.batch, skew, signal }), work.element, body);
}
