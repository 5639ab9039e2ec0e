// One run: its verdicts against a suite, with what needs attention first.
import { poll, load, saved } from 'page/api.js';
import { firstSuite, queryBox } from 'page/query-box.js';
import { suiteTabs } from 'page/batch.js';
import { cancelButton, resumeButton } from 'page/cancel.js';
import { html, link, path, plural, refresh } from 'page/dom.js';
import { description, severity, kindOf, verdictBadge, warningNotes } from 'page/status.js';

export const loadReport = (run, suite, signal) =>
  load(path('v1', 'runs', run, 'checks', suite), { key: `report/${run}`, signal });

/** The run's size, its suites, its latest batch, and the way to it from the first screen. */
export async function aboutRun(run, signal) {
  const about = saved
    ? { ...await loadReport(run), batches: [saved.digest.batch], checks: [saved.digest] }
    : await load(path('v1', 'runs', run), { signal });
  const batch = about.batches.at(-1);
  return {
    batch,
    suites: about.checks.map((check) => check.suite),
    size: `${plural(about.processes, 'process')}, ${plural(about.events, 'event')}`,
    crumbs: (suite) => {
      const check = suite ? ['checks', suite] : [];
      return [batch && [batch, link('batches', batch, ...check)], [run, link('runs', run, ...check)]]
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

export async function runScreen({ show, signal }, run, wanted) {
  const about = await aboutRun(run, signal);
  const suite = wanted ?? firstSuite(about.suites);
  const body = html('div', html('p.note.unchecked', 'This run has not been checked against a suite.'));
  let last;
  let skew;
  if (suite) {
    await poll(signal, async () => {
      const { verdicts, warnings } = await loadReport(run, suite, signal);
      skew = verdicts.every((verdict) => verdict.skew === verdicts[0].skew) ? verdicts[0]?.skew : undefined;
      const cards = (passed) => verdicts
        .filter((verdict) => (kindOf(verdict) === 'passed') === passed)
        .sort((a, b) => severity(kindOf(a)) - severity(kindOf(b)))
        .map((verdict) => verdictCard(verdict, link('runs', run, 'checks', suite, verdict.name)));
      const any = (status) => verdicts.some((verdict) => verdict.status === status);
      const url = path('v1', 'runs', run, 'checks', suite);
      if (last !== (last = JSON.stringify(verdicts))) {
        refresh(body, html('p', any('running') ? cancelButton(url) : (any('cancelled') || any('failed')) && resumeButton(url)),
          warningNotes(warnings), html('h2', 'Verdicts'), cards(false), html('div.brief', cards(true)));
      }
      return any('running') && 1;
    });
  }
  show(about.crumbs(suite), html('div.heading', html('h1', run), html('span.quiet', about.size)),
    suiteTabs(about.suites, suite, (name) => link('runs', run, 'checks', name)),
    queryBox({ run, batch: about.batch, skew, signal }), body);
}
