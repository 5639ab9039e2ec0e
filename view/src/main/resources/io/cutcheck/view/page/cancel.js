// The button that stops a check or an ad-hoc query, or resumes a check.
import { load, request, saved } from 'page/api.js';
import { button, errorNote, html, refill } from 'page/dom.js';

const CALLS = { Cancel: 'DELETE', Resume: 'PUT' };

/**
 * Its element stays on the screen while all around it is redrawn, so that no click and no focus is
 * lost. `offer` is given 'Cancel', 'Resume' or neither. `done` redraws the screen.
 */
export function workButton(url, done) {
  const refusal = html('span');
  const element = !saved && html('div.row.work');
  let mayWrite;
  const control = button('', async () => {
    refill(refusal);
    try {
      await request(CALLS[control.textContent], url);
      await done();
    } catch (error) {
      refill(refusal, errorNote(error));
    }
  }, { hidden: '' });
  return {
    element,
    offer(label) {
      // A token that only reads is offered nothing.
      if (label && element) {
        mayWrite ??= load('/v1/cluster/position').then(({ may_write: may }) => may !== false, () => true)
          .then((may) => refill(element, may ? [control, refusal] : html('span.quiet', 'This token can neither cancel nor resume.')));
      }
      control.hidden = !label;
      if (label && control.textContent !== label) control.textContent = label;
    },
  };
}
