// Buttons that stop a check or an ad-hoc query, and that resume a check.
import { request, saved } from 'page/api.js';
import { button, errorNote } from 'page/dom.js';

const callButton = (label, method, url, done) => !saved && button(label, async ({ currentTarget }) => {
  currentTarget.disabled = true;
  try {
    await request(method, url);
    done();
  } catch (error) {
    currentTarget.replaceWith(errorNote(error));
  }
});

/** The screen that shows running work follows it, so it will show that the work has stopped. */
export const cancelButton = (url) => callButton('Cancel', 'DELETE', url, () => {});

export const resumeButton = (url) => callButton('Resume', 'PUT', url, () => location.reload());
