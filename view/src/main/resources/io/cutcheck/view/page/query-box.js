// The query box. While the reader types it has a run plan the query, which also finds its errors.
import { load, request, saved } from 'page/api.js';
import { button, errorNote, go, html, inBatch, link, path, pointAt, refill } from 'page/dom.js';
import { warningNotes } from 'page/status.js';

const TYPING_MILLIS = 400;

const vocabularies = new Map();
const NO_WORDS = { variables: [], maps: [], fields: [], kinds: [], labels: [], processes: [] };

/** The run's own names and values, fetched once. Without them there is only less to suggest. */
export function loadVocabulary(run) {
  if (!vocabularies.has(run)) {
    vocabularies.set(run, load(path('v1', 'runs', run, 'vocabulary')).catch(() => (vocabularies.delete(run), NO_WORDS)));
  }
  return vocabularies.get(run);
}

async function askRun(run, batch, question) {
  const body = JSON.stringify(question);
  const response = await request('POST', `${path('v1', 'runs', run, 'queries')}?wait=1`, { body });
  return inBatch(batch, link('runs', run, 'queries', response.headers.get('Location').split('/').pop()));
}

/** The suite is named after its text, by FNV-1a, so that asking twice checks once. */
async function askBatch(batch, { query, skew }) {
  const body = `[query]\nquery = ${JSON.stringify(query)}\n${skew ? `skew = ${skew}\n` : ''}`;
  const hash = new TextEncoder().encode(body).reduce(
    (sum, byte) => BigInt.asUintN(64, (sum ^ BigInt(byte)) * 0x100000001b3n), 0xcbf29ce484222325n);
  const name = `asked-${hash.toString(36)}`;
  const store = async (suite) => (await request('POST', path('v1', 'suites', suite, 'drafts'), { body })).json();
  // A token with prefixes needs a name that begins as its batch's does.
  const stored = await store(name).catch((error) => (error.status === 403 ? store(`${batch.slice(0, 88)}.${name}`) : Promise.reject(error)));
  const { suite } = await (await request('PUT', path('v1', 'batches', batch, 'checks', stored.suite))).json();
  return link('batches', batch, 'checks', suite);
}

/** With `whole`, Enter asks the batch, and the run is only a sample to plan on. */
export function queryBox({ run, batch, whole, query = '', skew = '', signal }) {
  if (saved || !run) return null;
  const answer = html('div.answer', { 'aria-live': 'polite' });
  const field = html('textarea', {
    id: 'query', rows: 1, spellcheck: 'false', 'aria-label': 'Query',
    placeholder: 'Ask something, as in: possibly count(p.holds_lease for p in procs) >= 2',
  }, query);
  const bound = html('input.skew', {
    type: 'number', min: 0, step: 'any', value: skew, placeholder: 'clock skew',
    'aria-label': 'Bound on clock skew', title: 'A bound on clock skew, in the unit of ts. Without one, that of the manifest counts, if any', oninput: onChange,
  });
  const question = (text) => ({ query: text, ...(bound.value && { skew: bound.value }) });
  let timer;
  let planning = Promise.resolve();
  // The plain field does the job until the editor has loaded.
  let editor = { text: () => field.value, mark: () => {} };

  function refuse(text, error) {
    if (text === editor.text()) editor.mark(error.error);
    refill(answer, errorNote(error),
      error.error && field.isConnected && html('pre.query', pointAt(text, error.error)));
  }

  /** Returns true if the query is invalid. */
  async function plan() {
    const text = editor.text();
    if (!text.trim()) return void refill(answer);
    try {
      const body = JSON.stringify(question(text));
      const response = await request('POST', path('v1', 'runs', run, 'plans'), { body, signal });
      const found = await response.json();
      if (text !== editor.text()) return;
      editor.mark(null);
      refill(answer, html('pre.plan', html('b', `Plan on ${run}\n`), found.plan.join('\n')),
        warningNotes(found.warnings));
    } catch (error) {
      if (text === editor.text()) refuse(text, error);
      return error.status === 422;
    }
  }

  async function ask(ofBatch) {
    const text = editor.text();
    clearTimeout(timer);
    if (!text.trim()) return;
    refill(answer, html('p.quiet', 'Asking…'));
    // It would be stored for good, and be invalid in run after run.
    if (ofBatch && await plan()) return;
    try {
      go(await (ofBatch ? askBatch(batch, question(text)) : askRun(run, batch, question(text))));
      refill(answer);
    } catch (error) {
      refuse(text, error);
    }
  }

  function onChange() {
    clearTimeout(timer);
    timer = setTimeout(() => (planning = planning.then(plan)), TYPING_MILLIS);
  }

  field.addEventListener('input', onChange);
  field.addEventListener('focus', async () => {
    const vocabulary = loadVocabulary(run);
    const { replaceWithEditor } = await import('page/editor.js');
    editor = replaceWithEditor(field, { vocabulary, onChange, onSubmit: () => ask(whole) });
  }, { once: true });
  field.addEventListener('keydown', (event) => {
    if (event.key !== 'Enter' || event.shiftKey) return;
    event.preventDefault();
    ask(whole);
  });
  return html('section.card.ask', html('div.row', field, bound,
    !whole && button('Ask this run', () => ask(false), { class: 'primary' }),
    batch && button('Ask the batch', () => ask(true), { class: whole && 'primary', title: batch })),
  answer);
}
