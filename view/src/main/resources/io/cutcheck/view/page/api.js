// Calls to the node that served the page. A saved page has its answers inside it instead.

/** A whole number that a double would round. It is plotted as that double, and printed exactly. */
class LargeInteger extends Number {
  constructor(digits) {
    super(digits);
    this.exact = BigInt(digits);
  }

  toString = () => `${this.exact}`;
  toLocaleString = (locale) => this.exact.toLocaleString(locale);
}

const OF_PEAKS = new Set(['value', 'min', 'median', 'max', 'at_least', 'at_most']);

const keepPeaks = (key, value, context) =>
  (OF_PEAKS.has(key) && !Number.isSafeInteger(value) && /^-?\d+$/.test(context?.source) ? new LargeInteger(context.source) : value);

const parse = (text) => JSON.parse(text, /\d{16}/.test(text) ? keepPeaks : undefined);

const savedText = document.getElementById('saved')?.textContent;
export const saved = savedText && parse(savedText);

const RETRIES = 5;

/** The token lasts as long as the tab, and is never part of a link. */
export const setToken = (token) => sessionStorage.setItem('token', token.replace(/[^!-~]/g, ''));

export function signOut() {
  sessionStorage.removeItem('token');
  location.reload();
}

export const pause = (millis) => new Promise((resolve) => setTimeout(resolve, millis));

export const positionNow = async (signal) => (await (await request('GET', '/v1/cluster/position', { signal })).json()).position;

/**
 * The response. A refusal is thrown as an Error with the problem document's keys. A write that answers what a screen
 * shows gives the position at which that was read, as `shownAt`, and so undoes nothing that its user has not seen.
 */
export async function request(method, url, { body, signal, shownAt } = {}) {
  const token = sessionStorage.getItem('token');
  const headers = token ? { Authorization: `Bearer ${token}` } : {};
  // Once for all attempts: neither the network nor a repetition may undo a later click.
  if (method !== 'GET') headers['Cutcheck-Sent-At'] = shownAt ?? (await positionNow(signal));
  for (let attempt = 1; ; attempt++) {
    const response = await fetch(url.slice(1), { method, body, headers, signal }).catch((error) => {
      throw signal?.aborted ? error : new Error(`The node does not answer${method === 'GET' ? '' : ', so this may or may not have been done'}.`);
    });
    if (response.ok) return response;
    const problem = await response.json().catch(() => ({}));
    if (response.status !== 503 || attempt > RETRIES || problem.detail?.startsWith('a later call')) {
      throw Object.assign(new Error(problem.detail ?? `The node, or a proxy before it, answered with HTTP ${response.status}.`),
        problem, { status: response.status });
    }
    await pause(500 * attempt);
  }
}

/** The JSON at a URL, or what a saved page has under the key. */
export async function load(url, { key, signal } = {}) {
  if (!saved) return parse(await (await request('GET', url, { signal })).text());
  if (Object.hasOwn(saved, key)) return saved[key];
  throw Object.assign(new Error(`${whyNotSaved(key ?? '')} "cutcheck view" shows all of a run.`), { harmless: true });
}

function whyNotSaved(key) {
  if (!key) return 'That is on the cluster, and not in this saved page.';
  if (key.startsWith('diagram/') && saved.without_logs.some((run) => key.startsWith(`diagram/${run}/`))) {
    return 'This page was saved without the logs of this run, or they could not be drawn, so it has no diagrams of it.';
  }
  return 'To stay small, this saved page has the reports of only some runs, and the diagrams of only some failures.';
}

/** By the poll that has met them. One that succeeds must not hide another's. */
const troubles = new Map();

function showTrouble(source, error) {
  if (error) troubles.set(source, error.status === 401 ? 'The token is refused; sign out to give another.' : error.message);
  else troubles.delete(source);
  document.body.classList.toggle('stale', troubles.size > 0);
  document.querySelector('main').dataset.trouble = [...new Set(troubles.values())].join(' ');
}

/**
 * Does a step again and again, until the screen is left. The step returns the seconds to rest, or
 * nothing to stop; a slow node gets longer rests. Only the first step can fail. After that the
 * screen says that it is out of date, and why.
 */
export async function poll(signal, step) {
  let rest;
  const timed = async () => {
    const start = performance.now();
    const seconds = await step();
    rest = seconds && Math.max(1000 * seconds, 3 * (performance.now() - start));
  };
  const again = async () => {
    while (rest) {
      await pause(rest);
      if (signal.aborted) return;
      const failure = !document.hidden && (await timed().catch((error) => error));
      if (!signal.aborted && !document.hidden) showTrouble(timed, failure);
    }
  };
  await timed();
  signal.addEventListener('abort', () => showTrouble(timed, null));
  if (!saved) again();
}
