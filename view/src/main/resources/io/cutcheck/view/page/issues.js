// A suite's issues: as cards on a batch, as a list over all nights, and one alone, to mute or merge.
import { load, poll, positionNow, request, saved } from 'page/api.js';
import { button, errorNote, html, inBatch, link, number, path, plural, refill, refresh, table } from 'page/dom.js';
import { badge } from 'page/status.js';

const STATES = ['new', 'back', 'ongoing', 'gone'];
const AS_OF = 'As of the latest batch, leaving out pull requests unless only they have an issue';
const MOST_BARS = 30;
const MOST_RUNS = 50;
const MOST_DORMANT = 20;

const bareName = (suite) => suite.replace(/@(v\d+|draft-[0-9a-f]+)$/, '');
/** A saved page has no screen to lead to. */
const issuesLink = (suite, ...rest) => !saved && link('suites', bareName(suite), 'issues', ...rest);
/** From a batch, an issue is shown as that batch has it. */
const issueHref = (suite, id, batch) => !saved && issuesLink(suite, id) + (batch ? `?${new URLSearchParams({ batch, suite })}` : '');
export const issueLink = (suite, id, batch) => html('a', { href: issueHref(suite, id, batch) }, html('code', id));

const kindOf = ({ alarming, muted, state, open_on: lines }, batch) =>
  (alarming ? 'failed' : muted ? 'muted' : state === 'gone' && (batch || !lines?.length) ? 'passed' : 'warned');
const questionsOf = ({ symptoms }) => [...new Set(symptoms.map(({ question }) => question))];
/** What the node calls a batch or a run that the token may not read. */
export const HIDDEN = '(hidden)';
const batchLink = (batch) => html('a', { href: batch !== HIDDEN && (!saved || batch === saved.digest.batch) && link('batches', batch) }, batch);
const exampleLink = ({ run, suite, question, runs }, { nights }) => html('a.chip.example',
  { href: run !== HIDDEN && (!saved || (runs > 0 && Object.hasOwn(saved, `report/${run}`))) && inBatch(!saved && runs > 0 && nights.at(-1).batch, link('runs', run, 'checks', suite, question)) }, run);

const stateBadge = (issue, batch) => badge(kindOf(issue, batch),
  [issue.state, issue.escalating && 'escalating', issue.muted && (issue.alarming ? 'beyond its mute' : 'muted'),
    issue.alarming && !issue.muted && !issue.escalating && issue.state === 'ongoing' && 'not excused'].filter(Boolean).join(', '));

/** A bar for each night: the share of its runs that had the issue. */
function plot({ nights }) {
  const shown = nights.slice(-MOST_BARS);
  const share = ({ failed, runs }) => failed / (runs || 1);
  const most = Math.max(...shown.map(share)) || 1;
  const words = ({ batch, failed, runs }) => `${number(failed)} of ${number(runs)} in ${batch}`;
  return html('div.nights', { role: 'img', 'aria-label': shown.map(words).join('; ') }, shown.map((night) =>
    html(`i.${night.failed ? '' : 'none'}`, { title: words(night), style: { height: `${(100 * share(night)) / most}%` } })));
}

const percent = (share) => `${Number((100 * share).toPrecision(2))}%`;

const openness = ({ open_on: lines, resolved, state }) => (lines?.length ? `open on ${lines.join(', ')}` : resolved ? 'resolved' : state === 'gone' && 'closed');

/** What the rate of an open or muted issue is held to, and what rise this batch could have shown. */
const allowanceNote = ({ allowance: held, alarming }) => held && !alarming && html('p.quiet.allowance',
  `Allowed: ${number(held.failed)} of ${plural(held.runs, 'run')}. `,
  held.least_noticed_rate == null ? `This batch is too small to ${held.key == null ? 'be sure to ' : ''}notice a rise.`
    : `The least rate that this batch is ${held.key == null ? 'sure' : 'large enough'} to notice: ${percent(held.least_noticed_rate)}.`);

/** `batch` is the one whose digest has the issue, if any. */
function issueCard(issue, suite, batch) {
  const [lead] = issue.symptoms;
  const variants = issue.symptoms.filter(({ variant }) => variant);
  return html(`section.card.tally.issue.${kindOf(issue, batch)}`,
    html('div',
      html('div.top', stateBadge(issue, batch), html('h3', html('a', { href: issueHref(suite, issue.id, batch) }, questionsOf(issue).join(', '))),
        exampleLink(lead, issue)),
      html('p.key', lead.key),
      html('p.quiet', html('code', issue.id), ` · ${issue.runs ? `in ${plural(issue.runs, 'run')}` : 'in no run'} · first seen in `,
        batchLink(issue.first_seen), !issue.runs && [' · last seen in ', batchLink(issue.last_seen)],
        openness(issue) && ` · ${openness(issue)}`,
        issue.owners?.length > 0 && ` · owner: ${issue.owners.join(', ')}`, issue.muted_by && ` · muted by ${issue.muted_by}`,
        issue.any_cause && ' · muted for any cause'),
      allowanceNote(issue),
      variants.length > 0 && html('p.variant',
        `A rare variant, seen for the first time: ${variants.map(({ question, key }) => `${question}, by ${key}`).join('; ')}`),
      issue.note && html('p.remark', issue.note)),
    plot(issue));
}

const tally = (issues) => STATES.map((state) => `${issues.filter((issue) => issue.state === state).length} ${state}`).join(', ');

/** What a batch's page leads with. */
export const issuesOfBatch = (digest) => [issuesInBatch(digest), dormantNote(digest)];

const dormantNote = ({ dormant, suite }) => dormant?.length > 0 && html('p.quiet.dormant',
  'Not seen here, but open until resolved, with the least rate that this batch could notice: ',
  dormant.slice(0, MOST_DORMANT).map(({ id, allowance: { least_noticed_rate: rate } }, at) =>
    [at > 0 && ', ', issueLink(suite, id), ` (${rate == null ? 'none' : percent(rate)})`]),
  dormant.length > MOST_DORMANT ? `, and ${number(dormant.length - MOST_DORMANT)} more.` : '.');

const issuesInBatch = ({ batch, issues, since, suite, ungrouped }) => issues.length > 0 && [
  html('div.heading', html('h2.issues', `Issues: ${tally(issues)}`),
    html('span.quiet', since && ['after ', batchLink(since)], ungrouped > 0 && ' (still being grouped)'),
    !saved && html('a.aside', { href: issuesLink(suite) }, 'All nights’ issues')),
  issues.map((issue) => issueCard(issue, suite, batch))];

const gateAgain = (batch) => ['A mute counts for this batch once it is gated again: ', html('code', `cutcheck digest ${batch} --fail-on-new`)];

/** A recorded answer knows nothing of later mutes. */
export async function mutedSince({ batch, gate, issues, suite }, signal) {
  const failing = issues.filter(({ alarming, muted }) => alarming && !muted).map(({ id }) => id);
  if (saved || gate?.source !== 'recorded' || !failing.length) return null;
  const listed = (await load(path('v1', 'suites', bareName(suite), 'issues'), { signal })).issues;
  const muted = listed.filter(({ id, muted: isMuted }) => isMuted && failing.includes(id));
  return muted.length > 0 && html('p.note.warned.muted-since', 'Muted since this gate: ',
    muted.map(({ id, note }, at) => [at > 0 && ', ', issueLink(suite, id, batch), note && ` (${note})`]), '. ', gateAgain(batch));
}

export async function issuesScreen({ show, signal }, suite) {
  const body = html('div');
  let last;
  await poll(signal, async () => {
    const { issues, ungrouped, count } = await load(path('v1', 'suites', suite, 'issues'), { signal });
    if (last === (last = JSON.stringify([issues, ungrouped]))) return 15;
    refresh(body, html('div.heading', html('h1', `Issues of ${suite}`), html('span.quiet', tally(issues))),
      count > issues.length && html('p.note.warned', `These are the ${number(issues.length)} most urgent of ${number(count)}. "cutcheck issues" lists all.`),
      ungrouped > 0 && html('p.note.warned', 'Some failures are not yet grouped.'),
      html('h2', issues.length ? AS_OF : ungrouped ? 'None so far' : 'No failure has been found.'),
      !issues.length && html('p.quiet', 'Runs that are rejected, cancelled or undecided are not counted here. Their batches show them.'),
      issues.map((issue) => issueCard(issue, suite)));
    return 15;
  });
  show([[`issues of ${suite}`, issuesLink(suite)]], body);
}

function triageForm(issue, change) {
  const note = html('input', { name: 'note', placeholder: 'A note: why, or a ticket', 'aria-label': 'Note', maxlength: 1000 });
  const into = html('input', { name: 'into', placeholder: 'Another issue’s id', 'aria-label': 'The issue to merge it into' });
  const anyCause = html('input', { name: 'any-cause', type: 'checkbox', checked: issue.any_cause ? '' : false });
  const said = () => ({ note: note.value || null });
  const mute = () => change('PUT', issue.id, 'mute', { note: note.value || issue.note || null, any_cause: anyCause.checked });
  note.addEventListener('keydown', ({ key }) => key === 'Enter' && (into.value.trim() ? merge() : mute()));
  const merge = () => change('PUT', issue.id, 'merge', { ...said(), into: into.value.trim() });
  return html('section.card.row.triage', note, html('label', anyCause, ' any cause'),
    issue.muted ? [button('Mute again', mute, { id: 'mute-again' }), button('Unmute', () => change('DELETE', issue.id, 'mute'), { id: 'mute' })]
      : button('Mute', mute, { id: 'mute' }),
    !issue.resolved && button('Resolve', () => change('PUT', issue.id, 'resolve', {}),
      { id: 'resolve', title: 'It is fixed. The next run that has it fails the gate.' }),
    into, button('Merge into it', merge, { id: 'merge' }));
}

/** Between which nights it began, and the runs to repeat. */
function originTables({ last_good: good, first_bad: bad, latest, runs }) {
  const night = (title, one) => (one
    ? [title, batchLink(one.batch), `${number(one.failed)} of ${number(one.runs)}`, one.commits.join(', ')]
    : [title, 'none is kept', '', '']);
  return html('section.origin', html('h2', 'When it began'),
    table(['Night', 'Batch', 'Runs with it', 'Commit'], [night('Last good', good), night('First bad', bad), night('Last bad', latest)]),
    html('h2', `${runs.length < latest.failed ? `The first ${runs.length} failing` : 'Failing'} runs of ${latest.batch}`),
    table(['Run', 'Tags', 'To reproduce it'], runs.map(({ run, suite, tags, reproduce }) => [
      html('a', { href: ![run, suite].includes(HIDDEN) && inBatch(latest.batch, link('runs', run, 'checks', suite)) }, run),
      Object.entries(tags).map((tag) => tag.join('=')).join(' '), reproduce ? html('code', { style: { whiteSpace: 'pre-wrap' } }, reproduce) : ''])));
}

export async function issueScreen({ show, signal, options }, suite, id) {
  const batch = options.get('batch');
  const [body, refusal] = [html('div'), html('div')];

  let shownAt;

  async function draw() {
    const position = !saved && await positionNow(signal);
    const issue = await load(path('v1', 'suites', suite, 'issues', id), { signal });
    const origin = await load(`${path('v1', 'suites', suite, 'issues', id, 'origin')}?limit=${MOST_RUNS}`, { signal }).then(originTables, errorNote);
    const digest = batch && await load(`${path('v1', 'batches', batch, 'checks', options.get('suite') ?? suite, 'digest')}?limit=1`, { signal })
      .catch((error) => (error.status === 404 ? null : Promise.reject(error)));
    const there = digest?.issues.find((one) => [id, issue.id].includes(one.id));
    const shown = there ? { ...there, note: issue.note, muted_by: issue.muted_by, open_on: issue.open_on, resolved: issue.resolved } : issue;
    shownAt = position;
    refill(body, html('h1', `Issue ${issue.id}`), html('h2', there ? ['In ', batchLink(batch)] : AS_OF), issueCard(shown, there ? digest.suite : suite, there && batch),
      there?.alarming && !there.muted && issue.muted && html('p.note.warned.muted-since', 'It is muted now. ', gateAgain(batch)),
      triageForm(issue, change), refill(refusal),
      issue.merged.map((part) => html('p.merged', html('code', part.id), ' is merged into this', part.note && `: ${part.note}`, ' ',
        button('Undo', () => change('DELETE', part.id, 'merge'), { class: 'plain' }))),
      table(['Question', 'How it fails', 'Runs', 'First seen', 'Latest example'], shown.symptoms.map((one) =>
        [one.question, one.key, number(one.runs), batchLink(one.first_seen), exampleLink(one, shown)])),
      origin);
  }

  function change(method, which, action, said) {
    return request(method, path('v1', 'suites', suite, 'issues', which, action), { body: said && JSON.stringify(said), shownAt })
      .then(draw, async (error) => {
        if (error.status === 503) await draw();
        throw error;
      }).catch((error) => refill(refusal, errorNote(error)));
  }

  await draw();
  show([[`issues of ${suite}`, issuesLink(suite)], [id, location.hash]], body);
}
