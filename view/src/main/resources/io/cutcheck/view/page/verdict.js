// One verdict: the reason in words, its diagnosis, the diagram, and the log lines that decide it.
import { load, poll, saved } from 'page/api.js';
import { queryBox } from 'page/query-box.js';
import { workButton } from 'page/cancel.js';
import { diagnosisPanel } from 'page/diagnosis.js';
import { diagram } from 'page/diagram.js';
import { button, errorNote, copyButton, html, number, path, pointAt, refill, table } from 'page/dom.js';
import { pathFigure } from 'page/path.js';
import { aboutRun, loadReport } from 'page/run.js';
import { description, isExpected, kindOf, partlyConfirmed, verdictBadge, warningNotes } from 'page/status.js';

function sentences(verdict) {
  if (verdict.status === 'held' && !verdict.witness) return ['For each binding, every schedule passes a cut where this is true.'];
  if (['registers', 'orders'].includes(verdict.method) && !verdict.reason && ['held', 'never_held', 'avoidable'].includes(verdict.status)) {
    return [verdict.witness ? `The key ${JSON.stringify(verdict.witness.key)} is not linearizable.`
      : `Each key is linearizable in ${verdict.status === 'avoidable' ? 'some' : 'every'} schedule.`];
  }
  switch (verdict.status) {
    case 'held':
      return verdict.reason?.sentences ?? ['The predicate is true at the cut that is drawn below.'];
    case 'never_held':
      return [`False at every consistent cut: ${verdict.coverage}`];
    case 'measured':
      if (/^\s*(#.*\n\s*)*finally\b/.test(verdict.query)) return [`It is ${number(verdict.value)} at the end of the run.`];
      if (verdict.tolerance) {
        return [`It is ${number(verdict.value)} at the cut that is drawn below. The peak is at least`
          + ` ${number(verdict.at_least)} and at most ${number(verdict.at_most)}, which is within its tolerance.`];
      }
      return [`It is ${number(verdict.value)} at the cut that is drawn below, and goes beyond that at no consistent cut.`];
    case 'avoidable':
      return [`${verdict.bindings ? `For ${verdict.bindings.map(({ name, value }) => `${name} = ${value}`).join(' and ')}, some` : 'Some'}`
        + ' schedule never passes a cut where this is true.'];
    case 'incomplete':
      if (!verdict.suggested_budget) return [`Undecided, so this is NOT a pass. It covered ${verdict.coverage}`];
      return [`The budget ran out, so this is NOT a pass: ${verdict.coverage}`,
        ...['at_least', 'at_most'].filter((bound) => bound in verdict)
          .map((bound) => `It is proved to be ${bound.replace('_', ' ')} ${number(verdict[bound])}.`),
        `Try a budget of ${number(verdict.suggested_budget)}.`];
    case 'cancelled':
      return ['This was cancelled, so it is NOT a pass. Asking again resumes it.'];
    case 'failed':
      return [`cutcheck itself failed, so this is NOT a pass: ${verdict.error.message}`, 'Asking again retries it.'];
    case 'invalid':
      return [verdict.error.message];
    default:
      return [verdict.progress];
  }
}

const samePlace = (one, other) => one.process === other.process && one.event === other.event;

/** The reason's facts, as the terminal has them. Each leads to its event once that is drawn. */
function facts({ culprit, bindings = [], values, messages, lead_up: leadUp = [] }, marks = [], goTo) {
  const state = (value) => (value.state === undefined ? '' : ` #${value.state}`);
  const rows = [
    ...[culprit].filter((event) => event && ![...values, ...messages].some((fact) => samePlace(fact, event)))
      .map((event) => [`${event.process}: ${event.description}`, event]),
    ...bindings.filter(({ kind }) => kind === 'state').map((one) => [`${one.name} = ${one.value}`, one]),
    ...values.map((value) => [`${value.process}${state(value)}: ${value.variable} = ${value.value}`, value]),
    ...messages.map((sent) => [`${sent.process} -> ${sent.to}${sent.lost ? ' (lost)' : ''}`
      + (sent.fields && `: ${sent.fields}`), sent]),
    ...leadUp.map((event) => [`on the way, ${event.process}: ${event.description}`, event]),
  ].map(([fact, { process, event, file, line }]) => {
    const mark = marks.find((one) => samePlace(one, { process, event }));
    const place = event === 0 ? 'from the start' : `${file}:${line}`;
    return [html('code.fact', fact),
      mark ? button(place, () => goTo({ process, event, file, line }), { class: 'plain' }) : html('span.quiet', place),
      html('code.line', mark?.text)];
  });
  return rows.length > 0 && table(['At the cut', 'Since', 'Log line'], rows);
}

/** An ad-hoc query has a `key`; a suite's has `suite` and `name`. */
export async function verdictScreen({ show, signal, options, from }, run, { suite, name, key }) {
  const url = key ? path('v1', 'runs', run, 'queries', key) : path('v1', 'runs', run, 'checks', suite);
  const about = await aboutRun(run, from, signal);
  const body = html('div');
  const work = workButton(url, update);
  let verdict;
  let last;

  const source = (kind, fixed) => (parameters) => load(
    `${url}/${kind}?${new URLSearchParams({ ...(name && { name }), ...fixed, ...parameters })}`,
    { key: `${kind}/${run}/${name}${parameters.all ? '/all' : ''}`, signal });

  /** Around the nearest miss if there is one, unless the address asks for the whole schedule. */
  async function draw(figure, evidence, miss) {
    const atMiss = miss && !options.has('schedule');
    const reason = atMiss ? miss.reason : verdict.reason;
    const other = miss && !saved && verdict.status === 'avoidable' && html('p',
      html('a', { href: location.hash.split('?')[0] + (atMiss ? '?schedule=true' : '') },
        atMiss ? 'Step through a schedule that avoids it' : 'Go to where it comes closest'));
    try {
      const { element, marks, goTo } = await diagram(
        { source: source('diagram', atMiss && { miss: true }), run, reason, options, signal });
      refill(figure, element, other);
      if (reason) refill(evidence, facts(reason, marks, goTo));
      if (!atMiss) body.querySelector('.guilty')?.replaceChildren(marks.find((mark) => mark.culprit)?.text ?? '');
    } catch (error) {
      refill(figure, errorNote(error));
    }
  }

  async function update() {
    const report = key
      ? { verdicts: [await load(url, { signal })] }
      : await loadReport(run, suite, signal);
    verdict = report.verdicts.find((one) => key || one.name === name);
    if (!verdict) throw new Error(`There is no query ${name} in ${suite}.`);
    const running = verdict.status === 'running';
    work.offer(running && 'Cancel');
    // Somebody may ask for what was cancelled again.
    const rest = running ? 1 : ['cancelled', 'failed'].includes(verdict.status) && 2;
    if (last === (last = JSON.stringify([verdict.status, verdict.progress]))) return rest;
    const figure = html('div', !running && html('p.card.waiting', 'Reading the run…'));
    const evidence = html('div', verdict.reason && facts(verdict.reason));
    body.classList.toggle('expected', isExpected(verdict));
    refill(body,
      html('div.heading', html('h1', key ? 'Your query' : name), verdictBadge(verdict),
        html('span.quiet', `${run}: ${about.size}${verdict.method ? `; method: ${verdict.method}` : ''}`),
        copyButton('Copy link', () => location.href)),
      html(`section.card.tally.reason.${kindOf(verdict)}`,
        description(verdict),
        html('pre.query', verdict.status === 'invalid' ? pointAt(verdict.query, verdict.error) : verdict.query),
        sentences(verdict).map((sentence, at) => (at === 0 && verdict.reason?.culprit
          ? [html('p.sentence.lead', sentence), html('pre.guilty')]
          : html(sentence.includes('\n') ? 'pre.query' : 'p.sentence', sentence))),
        verdict.reason?.path && pathFigure(verdict.reason.path),
        verdict.expanded && html('details', html('summary', 'With its definitions written out'), html('pre.query', verdict.expanded)),
        !running && diagnosisPanel(verdict, source('diagnosis'), (found) => draw(figure, evidence, found?.nearest_miss))),
      partlyConfirmed(verdict) && html('p.note.warned', `The independent checker: ${verdict.certified}`),
      warningNotes(report.warnings), warningNotes(verdict.warnings), figure, evidence);
    return rest;
  }

  await poll(signal, update);
  show([...about.crumbs(suite), [name ?? 'query', location.hash]], work.element, body,
    queryBox({ run, batch: about.batch, query: verdict.expanded ?? verdict.query, skew: verdict.skew, signal }));
}
