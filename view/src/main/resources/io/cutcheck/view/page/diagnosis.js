// What follow-up questions say of a verdict: whether it happened, its margin, its nearest miss.
import { saved } from 'page/api.js';
import { button, errorNote, html, refill } from 'page/dom.js';
import { isExpected } from 'page/status.js';

/**
 * `source` fetches a diagnosis. A failure gets one at once, and any other verdict on request.
 * `found` is told of the first one, or of null if there will be none for now.
 */
export function diagnosisPanel(verdict, source, found) {
  const element = html('div.diagnosis', { 'aria-live': 'polite' });
  const held = verdict.status === 'held';

  async function find(margin) {
    refill(element, html('p.quiet', margin ? 'Finding the margin, which takes about ten more checks…'
      : held ? 'Looking at the timestamps…' : 'Looking for the nearest miss…'));
    try {
      const diagnosis = await source(margin ? { margin } : {});
      const timed = held && diagnosis.sentences.some((sentence) => sentence.includes('timestamps'));
      refill(element, diagnosis.sentences.map((sentence, at, all) => html('p.sentence', sentence, ' ',
        at === all.length - 1 && timed && !margin && !saved
          && button('Find the margin', () => find(true), { class: 'plain', title: 'The least clock skew at which it can hold' }))),
      diagnosis.nearest_miss?.reason.sentences.map((sentence) => html('p.sentence', sentence)),
      !held && !diagnosis.sentences.length && html('p.quiet', 'No nearest miss was found.'));
      return diagnosis;
    } catch (error) {
      refill(element, !error.harmless && errorNote(error));
      return null;
    }
  }

  const diagnosable = held ? /^\s*possibly/.test(verdict.query) : ['never_held', 'avoidable'].includes(verdict.status);
  const failed = diagnosable && !isExpected(verdict);
  const start = () => find(false).then((diagnosis) => held || found(diagnosis));
  // A witness is drawn first, since a node with one core does one thing at a time.
  if (failed) Promise.resolve(held && found(null)).then(start);
  else if (diagnosable && !saved) {
    refill(element, button(held ? 'Did it happen, by the timestamps?' : 'Find the nearest miss', start, { class: 'plain' }));
  }
  if (!failed) found(null);
  return element;
}
