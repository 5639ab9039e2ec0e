// Where things lie in the diagram, and what its parts share.
// Each thing that can be pointed at gets a `tip`, as [title, ...lines].
import { svg } from 'page/dom.js';

export const GUTTER = 132;
const TOP = 34;
const ABOVE_LINE = 32;
export const BAND = 19;
export const CUT_GAP = 70;
export const CHARACTER = 6.7;

export const clipped = (text, room) => {
  const fits = Math.floor(room / CHARACTER);
  return text.length <= fits ? text : fits < 3 ? '' : `${text.slice(0, fits - 1)}…`;
};

export const withTooltip = (element, ...tip) => Object.assign(element, { tip });

/** Where columns and lanes lie. The cut is at column -0.5, with a gap around it. */
export function geometry(shown, { at, zoom, width }) {
  const gap = shown.kind === 'witness' ? CUT_GAP : 0;
  const offset = (column) => column * zoom + gap * Math.max(-1, Math.min(1, 2 * column + 1));
  const middle = (GUTTER + width) / 2;
  const rows = new Map();
  // Few lanes get more room, for the messages between them.
  const above = Math.max(ABOVE_LINE, Math.min(64, 190 / shown.lanes.length));
  let bottom = TOP + ABOVE_LINE - above;
  for (const lane of shown.lanes) {
    const variables = shown.variables.filter((name) => Object.hasOwn(lane.values, name));
    const height = above + 16 + BAND * variables.length;
    rows.set(lane.process, { line: bottom + above, variables });
    bottom += height;
  }
  const x = (column) => middle + offset(column) - offset(at - 0.5);
  const shows = (left, right = left) => right > GUTTER - 10 && left < width + 10;
  return { x, shows, rows, bottom, middle, width, zoom };
}

export function pill(x, y, text, height) {
  const half = (text.length * CHARACTER) / 2 + height / 2;
  return [svg('rect', { x: x - half, y: y - height / 2, width: 2 * half, height, rx: height / 2 }),
    svg('text', { x, y: y + 4, 'text-anchor': 'middle' }, text)];
}
