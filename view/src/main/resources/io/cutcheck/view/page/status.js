// How statuses look. Only a verdict that is as expected, with no warning, ever looks like a pass.
import { html, number } from 'page/dom.js';

/** The most severe first, each with a sign, so that nothing depends on colour alone. */
const SIGNS = {
  failed: '✕', error: '⚠', rejected: '⊘', invalid: '!', incomplete: '?', cancelled: '?', unchecked: '?',
  warned: '▲', running: '…', passed: '✓', muted: '–',
};

/** Of a decided verdict. No single run fails by what is expected only sometimes. */
export const isExpected = ({ status, expect }) => status === expect || expect === 'sometimes';

export function kindOf({ status, expect, warnings }) {
  if (status === 'failed') return 'error'; // The tool failed. The kind 'failed' is the run's.
  if (status in SIGNS) return status;
  return !isExpected({ status, expect }) ? 'failed' : warnings?.length ? 'warned' : 'passed';
}

export const severity = (kind) => Object.keys(SIGNS).indexOf(kind);

export const badge = (kind, text = kind) =>
  html(`span.badge.${kind}`, html('span', { 'aria-hidden': true }, SIGNS[kind]), text);

export const partlyConfirmed = ({ certified }) => Boolean(certified) && certified !== 'confirmed in full';

export function verdictBadge(verdict) {
  const kind = kindOf(verdict);
  const more = { failed: `, expected ${verdict.expect}`, warned: ', with a warning' }[kind] ?? '';
  const value = verdict.status === 'measured' ? ` ${number(verdict.value)}` : '';
  return badge(kind, verdict.status + value + more + (partlyConfirmed(verdict) ? ', not confirmed in full' : ''));
}

/** Parts are [kind, count]. */
export const bar = (parts) =>
  html('div.bar', { 'aria-hidden': true }, parts
    .filter(([, count]) => count > 0)
    .map(([kind, count]) => html(`i.${kind}`, { style: { flexGrow: count } })));

/** What a suite says of a question. */
export const description = ({ description: text, owner }) =>
  (text || owner) && html('p.description', text, owner && html('span.quiet', ` Owner: ${owner}`));

export const warningNotes = (warnings = []) =>
  warnings.map((warning) => html('p.note.warned', `Warning: ${warning}`));
