// Highlighting and completion for queries. Only the node parses one, so these read just tokens.
import { StreamLanguage } from '@codemirror/language';

const KEYWORDS = 'possibly definitely highest lowest finally and or not if else for in true false ended'.split(' ');
const FUNCTIONS = ('all any count sum min max abs len name proc src dst lost prev sender receiver deliveries'
  + ' seq label ts before cycle reaches linearizable write swap read ensure differs append enqueue dequeue').split(' ');
const MESSAGE_DOMAINS = ['inflight', 'sent', 'received'];
const DOMAINS = ['procs', 'pairs', 'history', 'events', 'keys', ...MESSAGE_DOMAINS];

export const queryLanguage = StreamLanguage.define({
  token(stream) {
    const afterDot = stream.string[stream.pos - 1] === '.';
    if (stream.eatSpace()) return null;
    if (stream.match(/^"(?:[^"\\]|\\.)*"?/)) return 'string';
    if (stream.match(/^\d[\d_]*/)) return 'number';
    const word = stream.match(/^[\p{L}_][\p{L}\d_]*/u)?.[0];
    if (!word) return (stream.next(), null);
    if (afterDot) return 'propertyName';
    if (KEYWORDS.includes(word)) return 'keyword';
    return FUNCTIONS.includes(word) || DOMAINS.includes(word) ? 'typeName' : null;
  },
});

const boundNames = (text) => [...text.matchAll(/\bfor\s+(\w+)(?:\s*,\s*(\w+))?\s+in\s+(\w+)/g)]
  .flatMap(([, first, second, domain]) => [first, second].filter(Boolean).map((name) => [name, domain]));

/** A name is used before its `for` is written, so until then a process's words come first. */
function members(name, text, { variables, maps, fields }) {
  const domain = name ? new Map(boundNames(text)).get(name) : 'procs';
  const options = (words, detail, boost) => words.filter((word) => /^[\p{L}_][\p{L}\d_]*$/u.test(word.name))
    .map((word) => ({ label: word.name, detail: `${word.type} ${detail}`, boost }));
  const ofMessage = MESSAGE_DOMAINS.includes(domain);
  return [...(ofMessage ? [] : [...options(variables, 'variable'), ...options(maps, 'map')]),
    ...(domain && !ofMessage ? [] : options(fields, 'field', name === 'm' ? 1 : -1))];
}

function strings(before, { variables, maps, fields, labels, processes }) {
  if (/\b(procs?|events)\(\s*$/.test(before)) return processes;
  if (/\bkeys\(\s*$/.test(before)) return maps.map(({ name }) => name);
  if (/\blabel\([^"]*$/.test(before)) return labels;
  const compared = [...before.matchAll(/\.(\w+)|\b(?:name|src|dst)\(/g)].at(-1)?.[1];
  return compared ? [...variables, ...maps, ...fields].filter(({ name }) => name === compared).flatMap(({ values }) => values)
    : processes;
}

/** A completion source. `vocabulary` is a promise of the run's own words. */
export const completeFrom = (vocabulary) => async ({ state, pos, explicit }) => {
  const words = await vocabulary;
  const text = state.doc.toString();
  const before = text.slice(0, pos);
  const open = before.match(/^((?:[^"]|"(?:[^"\\]|\\.)*")*)"((?:[^"\\]|\\.)*)$/);
  if (open) {
    const options = [...new Set(strings(open[1], words))].map((label) =>
      ({ label, apply: JSON.stringify(label).slice(1, text[pos] === '"' ? -1 : undefined) }));
    return { from: pos - open[2].length, options };
  }
  const [, owner, dot, typed] = before.match(/(?:(\w*)(\.))?(\w*)$/);
  const from = pos - typed.length;
  if (dot) return { from, options: members(owner, text, words), validFor: /^\w*$/ };
  if (!explicit && !/^[a-z]\w/.test(typed)) return null;
  const all = [...KEYWORDS, ...DOMAINS, ...FUNCTIONS, ...boundNames(text).map(([name]) => name)];
  return { from, options: [...new Set(all)].map((label) => ({ label })), validFor: /^\w*$/ };
};
