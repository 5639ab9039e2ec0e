// A batch against a suite: progress, then each query, with what needs attention first.
import { poll, load, request, saved } from 'page/api.js';
import { queryBox } from 'page/query-box.js';
import { workButton } from 'page/cancel.js';
import { button, copyButton, errorNote, go, html, inBatch, link, number, path, plural, refill, refresh, tile } from 'page/dom.js';
import { groupRow } from 'page/groups.js';
import { HIDDEN, issuesOfBatch, mutedSince } from 'page/issues.js';
import { runChips, runFinder } from 'page/home.js';
import { progressWatcher } from 'page/progress.js';
import { coverage, peakSpread } from 'page/spread.js';
import {
  gateNote, isExploratory, kindOfBatch, loadResults, partNote, savedFailure, savedPart, shortNote, suitesThatCount, suiteTabs, worstOf,
} from 'page/standing.js';
import { bar, description, severity, kindOf } from 'page/status.js';

const FEW_NAMES = 5;
const MANY_NAMES = 500;

/** A run that has no verdicts may have failed any question. */
function quietTitle(row, { runs, running, short }) {
  const checked = Object.values(row.counts).reduce((sum, count) => sum + count, 0);
  if (checked < runs) return checked ? 'No trouble in the runs that were checked' : 'Not checked';
  if (savedPart) return 'No trouble in these runs';
  return running || short || (savedFailure && saved.exit > 1) ? 'No trouble so far' : 'No trouble';
}

const runLink = (batch, ...segments) => segments[0] !== HIDDEN && inBatch(!saved && batch, link('runs', ...segments));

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
  const target = (run) => runLink(digest.batch, run, 'checks', digest.suite, row.name);
  return html(`section.card.tally.${parts[0]?.[0] ?? 'unchecked'}`,
    html('div.top', html('h3', row.name),
      html('span.counts', parts.map(([kind, count, words]) =>
        html(`span.${kind}`, `${number(count)} ${words}`))), bar(parts)),
    description(row), html('pre.query', row.query),
    row.peak && peakSpread(row.peak, target), row.expect === 'sometimes' && coverage(row),
    row.partly_confirmed > 0 && html('p.note.warned',
      `The independent checker confirmed ${number(row.partly_confirmed)} of these only in part.`),
    row.groups.length > 0 && html('ul.groups', row.groups.map((g) => groupRow(isExploratory(digest) ? { ...g, issue: null } : g, target, expand, digest))));
}

const tagChips = ({ tags, runs }) => tags.length > 0 && html('p.chips.tags', tags.map(({ tag, runs: tagged }) =>
  html('code.chip', tag, tagged < runs && html('span.quiet', ` in ${plural(tagged, 'run')}`))));

function counts(digest) {
  const { runs, failed, passed, running } = digest;
  return [
    tagChips(digest), gateNote(digest), partNote(), shortNote(digest.short),
    html('div.tiles', tile(runs, 'runs'), tile(failed, 'failed', 'failed'),
      tile(digest.doubtful, `${savedPart ? 'of these ' : ''}rejected, undecided or warned`, 'warned'),
      tile(passed, 'passed', 'passed'), tile(running, 'still running', 'running')),
  ];
}

const costLists = ({ millis, dearest, undecided }) => [
  dearest.length > 0 && [html('h2', 'Slowest questions'), html('ul.costs', dearest.map((one) =>
    html('li', html('code', one.question), ` took ${(one.millis / 1000).toFixed(2)} s, ${Math.round((100 * one.millis) / millis)}% of all`)))],
  undecided.length > 0 && [html('h2', 'Undecided questions'), html('ul.costs', undecided.map((one) =>
    html('li', html('code', one.question), ` ran out of budget in ${plural(one.incomplete, 'run')}`,
      one.incomplete > 1 && `, and took ${(one.millis / 1000).toFixed(2)} s in all. Give it a tolerance if it is a peak, a skew, or a smaller budget`)))],
];

function overview(digest, expand) {
  const troubled = digest.queries.filter((row) => row.groups.length || row.unreached);
  const quiet = digest.queries.filter((row) => !troubled.includes(row));
  const fails = (row) => row.unreached || row.groups[0].kind === 'failed';
  const cards = (rows) => rows.map((row) => queryCard(row, digest, expand));
  const target = (run) => runLink(digest.batch, run, 'checks', digest.suite);
  return [
    !isExploratory(digest) && issuesOfBatch(digest),
    (troubled.length > 0 || digest.notices.length > 0) && html('h2', 'Needs attention'),
    cards(troubled.filter(fails)),
    digest.notices.length > 0 && html(`section.card.tally.${digest.notices[0].kind}`,
      html('h3', 'Whole runs'), html('ul.groups', digest.notices.map((group) =>
        groupRow(group, group.kind === 'unchecked' ? (run) => runLink(digest.batch, run) : target, expand)))),
    cards(troubled.filter((row) => !fails(row))),
    quiet.length > 0 && html('h2', quietTitle(quiet[0], digest)),
    html('div.brief', cards(quiet)),
    costLists(digest.costs),
    html('div.heading', html('h2', 'Runs'),
      digest.some.length < digest.runs && html('span.quiet', `${number(digest.some.length)} of ${number(digest.runs)}`), !saved && runFinder(digest.batch)),
    runChips(digest.some, target),
    expand && digest.some.length < digest.runs && html('p', button('More runs', expand)),
  ];
}

/** A batch that was asked no suite, as when all its runs were rejected. */
function unchecked(batch, about) {
  return [shortNote(about.short),
    about.rejected.length > 0 && html('p.note.rejected', 'This batch has rejected runs, so it does not pass.'),
    html('p.note.unchecked', 'No run of this batch has been checked.'),
    html('ul.groups', about.rejected.map(({ run, problem }) =>
      groupRow({ kind: 'rejected', key: problem.message, count: 1, runs: [run] }))),
    runChips(about.runs, (run) => runLink(batch, run))];
}

/** Follows one suite's digest. */
async function suitePanel(batch, suite, signal) {
  const url = path('v1', 'batches', batch, 'checks', suite);
  const [head, progress, body] = [html('div'), html('div'), html('div')];
  const progressOf = progressWatcher();
  const work = workButton(url, update);
  let names = FEW_NAMES;
  let last;
  const muted = html('div');

  async function update() {
    const digest = await load(`${url}/digest?limit=${names}`, { key: 'digest', signal });
    const expand = !saved && names === FEW_NAMES && (({ currentTarget }) => {
      names = MANY_NAMES;
      last = null;
      update().catch((error) => currentTarget.replaceWith(errorNote(error)));
    });
    if (last !== (last = JSON.stringify(digest))) {
      refresh(head, counts(digest));
      refresh(body, overview(digest, expand));
      if (!digest.running) mutedSince(digest, signal).then((note) => refill(muted, note), () => refill(muted));
    }
    refill(progress, progressOf(digest));
    work.offer(digest.running ? 'Cancel' : digest.queries.some((row) => row.counts.cancelled || row.counts.failed) && 'Resume');
    // Even a finished batch may get more runs.
    return digest.running || digest.ungrouped ? 1 : 5;
  }

  await poll(signal, update);
  return [head, muted, progress, work.element, body];
}

export async function batchScreen({ show, signal }, batch, wanted) {
  if (saved && batch !== saved.digest.batch) await load(path('v1', 'batches', batch));
  const [tabs, body] = [html('div'), html('div')];
  let [about, suite, last] = [{ runs: [] }, saved ? saved.digest.suite : wanted];
  let isOpen = false;

  // Without a choice it opens on the worst suite of its standing, and any other may turn worse later.
  async function followSuites() {
    about = await load(`${path('v1', 'batches', batch)}?limit=${MANY_NAMES}`, { signal });
    const own = about.suites.filter((name) => name !== HIDDEN);
    const all = [...new Set([...own, suite])].filter(Boolean);
    const results = all.length > 1 ? await loadResults(batch, own, signal) : [];
    const kinds = new Map(results.map((one, at) => [own[at], kindOfBatch(one)]));
    if (isOpen && !suite && all.length) return go(location.hash);
    const gated = own.filter((_, at) => results[at]?.gate.source === 'recorded');
    suite ??= worstOf(gated.length ? gated : suitesThatCount({ ...about, suites: own }), (name) => kinds.get(name));
    if (last !== (last = JSON.stringify([all, about.suites, [...kinds], !suite && about]))) {
      refresh(tabs, suiteTabs(all, suite, kinds, (name) => link('batches', batch, 'checks', name)),
        own.length < about.suites.length && html('p.note.warned', 'This batch was also asked a suite that this token may not read, and may fail that.'));
      if (!suite) refresh(body, unchecked(batch, about));
    }
    return 5;
  }

  if (!saved) await poll(signal, followSuites);
  if (suite) refill(body, await suitePanel(batch, suite, signal));
  isOpen = true;
  const markdown = async () => (await request('GET', path('v1', 'batches', batch, 'checks', suite, 'digest.md'))).text();
  show([[batch, link('batches', batch)]],
    html('div.heading', html('h1', batch, savedPart && `: ${number(saved.digest.runs)} of its ${plural(savedPart.runs, 'run')}`), suite && (!saved || suite !== 'suite') && html('span.quiet', `against ${suite}`),
      !saved && suite && copyButton('Copy as Markdown', markdown)),
    tabs, queryBox({ run: about.runs[0], batch, whole: true, signal }), body);
}
