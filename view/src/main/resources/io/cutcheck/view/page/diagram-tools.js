// The controls above the diagram, which change what it shows.
import { saved } from 'page/api.js';
import { button, html, number, refill } from 'page/dom.js';
import { loadVocabulary } from 'page/query-box.js';

export function legend({ kind, scope, in_flight: flying, lanes, messages }) {
  const whole = scope === 'all';
  const around = (words) => [['deciding', words],
    whole ? ['future', 'not yet happened'] : ['skipped', 'events not shown'],
    ...(!whole && messages.some((one) => one.in_flight && !one.deciding) ? [['flying', 'in flight at the cut']] : []),
    ...(whole && flying ? [['flying', `in flight at the cut (${number(flying)})`], ['lost', 'lost']] : [])];
  const entries = lanes[0]?.cone ? [['past', 'its past'], ['after', 'its future'], ['concurrent', 'concurrent']] : {
    witness: around('makes it true, or is on the way'),
    miss: around('decides it'),
    schedule: [['current', 'the state at one step of an avoiding schedule; pan to step through it']],
    run: [['plain', 'the run in causal order; there is no witness or schedule to draw']],
  }[kind];
  return entries.map(([look, words]) => html(`span.${look}`, words));
}

/** The map entries that a reason reads, such as txn[17], and the keys that its messages carry. */
function transactionsIn(reason) {
  const keys = (reason?.bindings ?? []).filter(({ kind }) => kind === 'key').map(({ value }) => value);
  const entries = (reason?.values ?? []).map(({ variable }) => variable).filter((name) => name.endsWith(']'));
  const fields = (reason?.messages ?? []).flatMap(({ fields: text }) => text.split(', '));
  const joined = fields.filter((field, at) => fields.indexOf(field) !== at
    || keys.some((key) => field.endsWith(` = ${key}`)));
  return [...new Set([...entries, ...joined])].slice(0, 2);
}

/** A text field with suggestions, which are fetched when it first gets the keyboard. */
function field(name, words, suggestions, submit) {
  const list = html('datalist', { id: `${name}-suggestions` });
  const input = html('input', {
    name, list: list.id, placeholder: words, 'aria-label': words, autocomplete: 'off',
    onfocus: async () => refill(list, (await suggestions()).map((value) => html('option', { value }))),
    onchange: () => {
      const text = input.value.trim();
      input.value = '';
      if (text) submit(text);
    },
  });
  return [input, list];
}

/**
 * `current()` gives the window and the request that it answers. `change` alters that request.
 * Returns the fields, which stay, and a function that draws the buttons for the present state.
 */
export function diagramTools({ run, reason, current, change }) {
  const vocabulary = (pick) => () => loadVocabulary(run).then(pick);
  const added = () => current().asked.variables?.split(/,(?![^[]*])/) ?? [];
  const fields = !saved && [
    field('process', 'Add a process', () => current().shown.folded,
      (name) => change({ lanes: [...current().shown.lanes.map((lane) => lane.process), name].join(',') })),
    field('variable', 'Add a variable or map[key]',
      vocabulary(({ variables, maps }) => [...variables.map(({ name }) => name), ...maps.map(({ name }) => `len(${name})`)]),
      (name) => change({ variables: [...added(), name].join(',') })),
    field('messages', 'Messages: kind or field',
      vocabulary(({ kinds, fields: all }) => [...kinds, ...all.map(({ name }) => name)]),
      (messages) => change({ messages })),
    field('follow', 'Follow: field = value',
      () => [...new Set(current().shown.messages.flatMap((message) => message.fields.split(', ')))].slice(0, 200),
      (follow) => change({ follow, all: null, lanes: null })),
  ];
  const removable = (words, undo) => button(`${words} ×`, () => change(undo), { class: 'chip', 'aria-label': `Remove ${words}` });
  const switches = () => {
    const { shown, asked } = current();
    return [
      (shown.scope !== 'all' || asked.all) && button(
        asked.all ? `Show only ${asked.follow ? 'the transaction' : 'the causes'}` : 'Show all events',
        () => change({ all: asked.all ? null : true }), { id: 'scope' }),
      !saved && !asked.follow && transactionsIn(reason).map((follow) =>
        button(`Follow ${follow}`, () => change({ follow, all: null, lanes: null }), { class: 'follow' })),
      asked.follow && removable(`following ${asked.follow}`, { follow: null, lanes: null }),
      asked.messages && removable(`messages: ${asked.messages}`, { messages: null }),
      added().map((name) => removable(name, { variables: added().filter((one) => one !== name).join(',') })),
      asked.event && removable(`past and future of ${asked.event}`, { event: null }),
    ];
  };
  return { fields, switches };
}
