// Where things lie in the diagram, and what its parts share.
// Each thing that can be pointed at gets a `tip`, as [title, ...lines].
import { svg } from 'page/dom.js';

export const GUTTER = 140;
const TOP = 34;
const ABOVE_LINE = 32;
export const BAND = 19;
export const LABEL_ROW = 14;
const MOST_LABEL_ROWS = 5;
export const CHARACTER = 6.7;

export const clipped = (text, room) => {
  const fits = Math.floor(room / CHARACTER);
  return text.length <= fits ? text : fits < 3 ? '' : `${text.slice(0, fits - 1)}…`;
};

export const withTooltip = (element, ...tip) => Object.assign(element, { tip });

export const hasCut = ({ kind }) => kind === 'witness' || kind === 'miss';

/** The room on each side of the cut. Deciding messages that cross it are labelled there. */
export const cutGap = (shown) =>
  (!hasCut(shown) ? 0 : shown.messages.some((one) => one.deciding && one.in_flight) ? 70 : 40);

/** Gives each label the lowest row above its lane in which it touches no other. */
function labelRows(lane, x) {
  const ends = [];
  const rows = new Map();
  for (const event of lane.events.filter((one) => one.label)) {
    const half = (event.label.length * CHARACTER) / 2;
    const left = Math.max(x(event.column) - half, Math.min(GUTTER + 2, x(event.column)));
    const free = ends.findIndex((end) => end + 8 < left);
    const row = free < 0 ? ends.length : free;
    if (row < MOST_LABEL_ROWS) {
      ends[row] = left + 2 * half;
      rows.set(event, { row, left });
    }
  }
  return { labels: rows, height: LABEL_ROW * Math.max(0, ends.length - 1) };
}

/** Where columns and lanes lie. The cut is at column -0.5, with a gap around it. */
export function geometry(shown, { at, zoom, width }) {
  const gap = cutGap(shown);
  const offset = (column) => column * zoom + gap * Math.max(-1, Math.min(1, 2 * column + 1));
  const middle = (GUTTER + width) / 2;
  const x = (column) => middle + offset(column) - offset(at - 0.5);
  const rows = new Map();
  // Few lanes get more room, for the messages between them.
  const above = Math.max(ABOVE_LINE, Math.min(56, 170 / shown.lanes.length));
  let bottom = TOP + ABOVE_LINE - above;
  for (const lane of shown.lanes) {
    const { labels, height } = shown.scope === 'all' ? { height: 0 } : labelRows(lane, x);
    rows.set(lane.process, { line: bottom + above + height, labels });
    bottom += above + height + 14 + BAND * lane.bands.length;
  }
  const shows = (left, right = left) => right > GUTTER - 10 && left < width + 10;
  const touchesEvent = ({ x1, y1, x2, y2 }) => shown.scope !== 'all' && shown.lanes.some(({ process, events }) => {
    const along = (rows.get(process).line - y1) / (y2 - y1);
    return along > 0 && along < 1 && events.some(({ column }) => Math.abs(x(column) - x1 - along * (x2 - x1)) < 10);
  });
  return { x, shows, touchesEvent, rows, bottom, middle, width, zoom, gap };
}

export function pill(x, y, text, height) {
  const half = (text.length * CHARACTER) / 2 + height / 2;
  return [svg('rect', { x: x - half, y: y - height / 2, width: 2 * half, height, rx: height / 2 }),
    svg('text', { x, y: y + 4, 'text-anchor': 'middle' }, text)];
}
