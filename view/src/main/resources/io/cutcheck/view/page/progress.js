// How far a batch is. Its rate is that of the last minute for which this screen has watched it.
import { saved } from 'page/api.js';
import { html, number, plural } from 'page/dom.js';
import { missingRuns } from 'page/standing.js';

const WINDOW_MILLIS = 60_000;
const UNITS = [['hour', 3600], ['minute', 60], ['second', 1]];

function duration(seconds) {
  const [unit, length] = UNITS.find(([, each]) => seconds >= 2 * each) ?? UNITS.at(-1);
  return plural(Math.ceil(seconds / length), unit);
}

function pace(perSecond) {
  const [unit, length] = UNITS.findLast(([, each]) => perSecond * each >= 1) ?? UNITS[0];
  return `${number(Number((perSecond * length).toPrecision(2)))} ${unit === 'hour' ? 'an' : 'a'} ${unit}`;
}

/** Returns the function that draws each digest of one batch, as it comes. */
export function progressWatcher() {
  const samples = [];
  return (digest) => {
    const now = { at: performance.now(), done: digest.runs - digest.running };
    // Verdicts that were asked again are no progress backwards.
    if (now.done < samples.at(-1)?.done) samples.length = 0;
    samples.push(now);
    while (now.at - samples[1]?.at >= WINDOW_MILLIS) samples.shift();
    const all = digest.runs + missingRuns(digest);
    if (!digest.running && (saved || now.done === all || digest.short.stopped)) return null;
    const perSecond = (1000 * (now.done - samples[0].done)) / (now.at - samples[0].at);
    return html('p.progress', html('progress', { max: all, value: now.done, 'aria-label': 'Progress' }),
      `${number(now.done)} of ${plural(all, 'run')} finished`,
      perSecond > 0 && perSecond < Infinity && `, ${pace(perSecond)}, about ${duration((all - now.done) / perSecond)} left`);
  };
}
