// A batch against a suite: progress, then each query, with what needs attention first.
import { poll, load, request, saved } from 'page/api.js';
import { firstSuite, queryBox } from 'page/query-box.js';
import { cancelButton, resumeButton } from 'page/cancel.js';
import { copyButton, html, link, number, path, plural, refill, refresh, tile } from 'page/dom.js';
import { groupRow } from 'page/groups.js';
import { issuesOfBatch } from 'page/issues.js';
import { runChips, runFinder } from 'page/home.js';
import { coverage, peakSpread } from 'page/spread.js';
import { badge, bar, description, severity, kindOf } from 'page/status.js';

const FEW_NAMES = 5;
const MANY_NAMES = 500;

/** A run that has no verdicts may have failed any question. */
function quietTitle(row, runs, running) {
  const checked = Object.values(row.counts).reduce((sum, count) => sum + count, 0);
  if (checked < runs) return checked ? 'No trouble in the runs that were checked' : 'Not checked';
  return running ? 'No trouble so far' : 'No trouble';
}

export const suiteTabs = (suites, current, target) =>
  suites.length > 1 && html('nav.tabs', { 'aria-label': 'Suites' }, suites.map((suite) =>
    html('a', { href: target(suite), 'aria-current': suite === current && 'page' }, suite)));

function queryCard(row, digest, expand) {
  const warned = row.groups.reduce((sum, g) => sum + (g.kind === 'warned' ? g.count : 0), 0);
  const parts = Object.entries(row.counts)
    .map(([status, count]) => {
      const kind = row.unreached ? 'failed' : kindOf({ status, expect: row.expect });
      return [kind, status === row.expect ? count - warned : count, status];
    })
    .concat([['warned', warned, `${row.expect === 'sometimes' ? 'of them' : row.expect} with a warning`]])
    .filter(([, count]) => count > 0)
    .sort(([a], [b]) => severity(a) - severity(b));
  const target = (run) => link('runs', run, 'checks', digest.suite, row.name);
  return html(`section.card.tally.${parts[0]?.[0] ?? 'unchecked'}`,
    html('div.top', html('h3', row.name),
      html('span.counts', parts.map(([kind, count, words]) =>
        html(`span.${kind}`, `${number(count)} ${words}`))), bar(parts)),
    description(row), html('pre.query', row.query),
    row.peak && peakSpread(row.peak, target), row.expect === 'sometimes' && coverage(row),
    row.partly_confirmed > 0 && html('p.note.warned',
      `The independent checker confirmed ${number(row.partly_confirmed)} of these only in part.`),
    row.groups.length > 0 && html('ul.groups', row.groups.map((g) => groupRow(g, target, expand, digest.suite))));
}

const tagChips = ({ tags, runs }) => tags.length > 0 && html('p.chips.tags', tags.map(({ tag, runs: tagged }) =>
  html('code.chip', tag, tagged < runs && html('span.quiet', ` in ${plural(tagged, 'run')}`))));

function overview(digest, expand) {
  const { runs, failed, passed, running } = digest;
  const troubled = digest.queries.filter((row) => row.groups.length || row.unreached);
  const quiet = digest.queries.filter((row) => !troubled.includes(row));
  const fails = (row) => row.unreached || row.groups[0].kind === 'failed';
  const cards = (rows) => rows.map((row) => queryCard(row, digest, expand));
  const target = (run) => link('runs', run, 'checks', digest.suite);
  const check = path('v1', 'batches', digest.batch, 'checks', digest.suite);
  return [
    tagChips(digest),
    html('div.tiles', tile(runs, 'runs'), tile(failed, 'failed', 'failed'),
      tile(digest.doubtful, 'rejected, undecided or warned', 'warned'),
      tile(passed, 'passed', 'passed'), tile(running, 'still running', 'running')),
    running > 0 && html('p.progress',
      html('progress', { max: runs, value: runs - running, 'aria-label': 'Progress' }),
      `${number(runs - running)} of ${plural(runs, 'run')} finished`, cancelButton(check)),
    !running && digest.queries.some((row) => row.counts.cancelled || row.counts.failed) && html('p', resumeButton(check)),
    issuesOfBatch(digest),
    (troubled.length > 0 || digest.notices.length > 0) && html('h2', 'Needs attention'),
    cards(troubled.filter(fails)),
    digest.notices.length > 0 && html(`section.card.tally.${digest.notices[0].kind}`,
      html('h3', 'Whole runs'), html('ul.groups', digest.notices.map((group) =>
        groupRow(group, group.kind === 'unchecked' ? (run) => link('runs', run) : target, expand)))),
    cards(troubled.filter((row) => !fails(row))),
    quiet.length > 0 && html('h2', quietTitle(quiet[0], runs, running)),
    html('div.brief', cards(quiet)),
    html('div.heading', html('h2', 'Runs'), !saved && runFinder()),
    runChips(digest.some, target),
  ];
}

export async function batchScreen({ show, signal }, batch, wanted) {
  const about = saved
    ? { suites: [saved.digest.suite], runs: [], rejected: [] }
    : await load(`${path('v1', 'batches', batch)}?limit=${MANY_NAMES}`, { signal });
  const suite = wanted ?? firstSuite(about.suites);
  const body = html('div');
  const url = path('v1', 'batches', batch, 'checks', suite, 'digest');
  const markdown = async () => (await request('GET', `${url}.md`)).text();
  let names = FEW_NAMES;
  let last;

  async function update() {
    const digest = await load(`${url}?recent=true&limit=${names}`, { key: 'digest', signal });
    const expand = !saved && names === FEW_NAMES && (() => ((names = MANY_NAMES), (last = null), update()));
    if (last !== (last = JSON.stringify(digest))) refresh(body, overview(digest, expand));
    // Even a finished batch may get more runs.
    return digest.running || digest.ungrouped ? 1 : 5;
  }

  if (suite) {
    await poll(signal, update);
  } else {
    const rejected = about.rejected.map(({ run, problem }) =>
      groupRow({ kind: 'rejected', key: problem.message, count: 1, runs: [run] }));
    refill(body, html('p.note.unchecked', 'No run of this batch has been checked.'),
      html('ul.groups', rejected),
      runChips(about.runs, (run) => link('runs', run)));
  }
  show([[batch, link('batches', batch)]],
    html('div.heading', html('h1', batch), !saved && html('span.quiet', suite && `against ${suite}`),
      !saved && suite && copyButton('Copy as Markdown', markdown)),
    suiteTabs([...new Set([...about.suites, suite])].filter(Boolean), suite,
      (name) => link('batches', batch, 'checks', name)),
    queryBox({ run: about.runs[0], batch, whole: true, signal }), body);
}
