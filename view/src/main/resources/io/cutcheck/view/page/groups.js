// One group of runs with the same problem, and what its runs have in common.
import { button, html, number, plural } from 'page/dom.js';
import { runChips } from 'page/home.js';
import { issueLink } from 'page/issues.js';
import { badge } from 'page/status.js';

const percent = (part, whole) => `${Math.round((100 * part) / whole)}%`;

function traits({ count, tags = [], lead_up: leadUp = [] }) {
  return [
    tags.map(({ tag, runs, passing_with: others, passing }) => html('span.trait',
      html('code', tag), ` in ${percent(runs, count)} of these, and ${percent(others, passing)} of passing runs`)),
    leadUp.length > 0 && html('span.trait', `on the way: ${leadUp.join('; ')}`),
  ];
}

/** `target` gives a run's link, and `expand`, if there is one, asks for more names. */
export function groupRow(group, target, expand, { suite, batch } = {}) {
  const hidden = group.count - group.runs.length;
  const more = `${number(hidden)} more`;
  const linked = group.kind !== 'rejected' && target;
  const smallest = linked && group.count > 1 && group.fewest_events > 0 && group.runs[0];
  return html('li',
    badge(group.kind, `${number(group.count)} ${group.kind}`),
    html('span.cause',
      html('span', html('span.key', group.key || html('i.quiet', 'being grouped…')),
        group.issue && html('span.quiet.of-issue', ' issue ', issueLink(suite, group.issue, batch))),
      traits(group)),
    html('span.chips',
      smallest && html('a.chip.smallest', { href: target(smallest) },
        smallest, html('span.quiet', ` smallest, ${plural(group.fewest_events, 'event')}`)),
      runChips(group.runs.slice(smallest ? 1 : 0), linked),
      hidden > 0 && group.runs.length > 0 && (expand ? button(more, expand) : html('span.quiet', more))));
}
