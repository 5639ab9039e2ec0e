// The button that stops a check or an ad-hoc query, or resumes a check.
import { request, saved } from 'page/api.js';
import { button, errorNote, html, refill } from 'page/dom.js';

const CALLS = { Cancel: 'DELETE', Resume: 'PUT' };

/**
 * Its element stays on the screen while all around it is redrawn, so that no click and no focus is
 * lost. `offer` is given 'Cancel', 'Resume' or neither. `done` redraws the screen.
 */
export function workButton(url, done) {
  const refusal = html('span');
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
    element: !saved && html('div.row.work', control, refusal),
    offer(label) {
      control.hidden = !label;
      if (label && control.textContent !== label) control.textContent = label;
    },
  };
}
