// How a batch stands. The node's gate says that, and nothing here works it out again.
import { load, saved } from 'page/api.js';
import { html, number, path, plural } from 'page/dom.js';
import { badge, severity } from 'page/status.js';

const KINDS = { excused: 'warned', short: 'incomplete', outdated: 'incomplete', unanswered: 'incomplete', doubted: 'invalid' };

/** What somebody has only asked a batch is no part of its standing, and neither passes nor fails it. */
export const isExploratory = ({ gate }) => gate?.source === 'exploratory';

/** Of a digest, or of a batch's results. */
export const kindOfBatch = (one) => (isExploratory(one) ? 'muted' : KINDS[one.gate.state] ?? one.gate.state);

export const worstOf = (all, kindOf) => all.toSorted((a, b) => severity(kindOf(a)) - severity(kindOf(b)))[0];

export const suitesThatCount = ({ suites, exploratory = [] }) => suites.filter((suite) => !exploratory.includes(suite));

export const loadResults = (batch, suites, signal) => Promise.all(suites.map((suite) =>
  load(path('v1', 'batches', batch, 'checks', suite, 'results'), { signal })));

const WORDS = {
  passed: 'passes', warned: 'passes, with warnings', excused: 'nothing new', running: 'unfinished', short: 'not whole',
  outdated: 'changed: gate it again', unanswered: 'gate it again', doubted: 'fails --strict',
  incomplete: 'undecided', invalid: 'rejected or invalid', failed: 'fails', error: 'cutcheck failed',
};

const needsGate = ({ state }) => ['outdated', 'unanswered'].includes(state);

export const gateBadge = ({ gate }) => [
  badge(kindOfBatch({ gate }), gate.news && !needsGate(gate) ? `${plural(gate.news, 'issue')} not excused` : WORDS[gate.state]),
  gate.source === 'preview' && html('span.quiet', 'not gated')];

/** The runs that a short batch has yet to get. */
export const missingRuns = ({ short }) => (short && !short.deleted ? Math.max(0, short.expected - short.runs) : 0);

export const shortBadge = (lack) => lack && badge('incomplete',
  lack.deleted ? 'deleted' : lack.stopped ? 'stopped early' : `short: ${number(lack.runs)} of ${number(lack.expected)}`);

export const shortNote = (lack) => lack && html('p.note.incomplete.short', `This batch is short: ${lack.message}.`);

export function gateNote(digest) {
  const { gate, since } = digest;
  if (!gate) return null;
  const note = (...parts) => html(`p.note.gate.${kindOfBatch(digest)}`, parts);
  if (isExploratory(digest)) return note(gate.remark);
  if (needsGate(gate)) return note(`This batch does not pass: ${gate.message}.`);
  const against = {
    line: `On the line ${gate.line}`, base: `Against the line ${gate.base}`, since: `Against the batch ${since}`,
  }[gate.excused_by];
  return note(`${against ?? 'With no line or base'}, the gate exits with ${gate.exit}: ${gate.message}. `, gate.remark,
    !against && gate.news > 0 && ' Only a mute excuses a failure here; submit with --line or --base to know what is old.');
}

/** The counts of the batch, if this is a saved page of only some of its runs. */
export const savedPart = saved?.whole?.runs > saved?.digest.runs && saved.whole;

export function partNote() {
  if (!savedPart) return null;
  const { runs, failed, doubtful, running, rejected } = savedPart;
  return html(`p.note.part.${rejected || (failed && !saved.digest.gate) ? 'failed' : 'warned'}`,
    rejected > 0 && `The batch does not pass, since it has ${plural(rejected, 'rejected run')}. `,
    `This page has only the ${plural(saved.digest.runs, 'run')} that one command sent. The whole batch then had ${number(runs)}: `,
    `${number(failed)} failed, ${number(doubtful)} rejected, undecided or warned, and ${number(running)} still running.`);
}

const EXITS = {
  1: 'something failed', 2: 'a run, a query or an option was refused, or --strict met a warning',
  3: 'not everything was decided', 4: 'cutcheck or the cluster failed',
};

/** Whether the command that saved this page failed, and no gate on it says as much. */
export const savedFailure = Boolean(saved?.exit) && saved.exit !== saved.digest.gate?.exit;

export const exitNote = () => savedFailure && !(saved.exit === 1 && saved.digest.failed > 0 && !saved.digest.gate) && html('p.note.exit.failed',
  `The command that saved this page exited with ${saved.exit}: ${EXITS[saved.exit]}. This is no pass.`);

/** `kinds` has those of the suites that are known. */
export const suiteTabs = (suites, current, kinds, target) =>
  suites.length > 1 && html('nav.tabs', { 'aria-label': 'Suites' }, suites.map((suite) =>
    html('a', { href: target(suite), 'aria-current': suite === current && 'page' },
      kinds.has(suite) ? badge(kinds.get(suite), [suite, html('span.unseen', `: ${kinds.get(suite) === 'muted' ? 'only asked' : kinds.get(suite)}`)]) : suite)));
