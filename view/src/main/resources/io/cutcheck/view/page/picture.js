// Draws a window of the diagram: a lane for each open process, time running to the right.
// Each thing that can be pointed at gets a `tip`, as [title, ...lines].
import { number, plural, svg } from './dom.js';

export const GUTTER = 132;
const TOP = 34;
const ABOVE_LINE = 30;
const BAND = 19;
const CUT_GAP = 70;
const CHARACTER = 6.7;

const clipped = (text, room) => {
  const fits = Math.floor(room / CHARACTER);
  return text.length <= fits ? text : fits < 3 ? '' : `${text.slice(0, fits - 1)}…`;
};

const tipped = (element, ...tip) => Object.assign(element, { tip });

/** Where columns and lanes lie. The cut is at column -0.5, with a gap around it. */
function geometry(part, { at, zoom, width }) {
  const gap = part.kind === 'witness' ? CUT_GAP : 0;
  const offset = (column) => column * zoom + gap * Math.max(-1, Math.min(1, 2 * column + 1));
  const middle = (GUTTER + width) / 2;
  const rows = new Map();
  let bottom = TOP;
  for (const lane of part.lanes) {
    const variables = part.variables.filter((name) => Object.hasOwn(lane.values, name));
    const height = ABOVE_LINE + 14 + BAND * variables.length;
    rows.set(lane.process, { top: bottom, line: bottom + ABOVE_LINE, height, variables });
    bottom += height;
  }
  const x = (column) => middle + offset(column) - offset(at - 0.5);
  const shows = (left, right = left) => right > GUTTER - 10 && left < width + 10;
  return { x, shows, rows, bottom, middle, width, zoom };
}

/** A variable's values along a lane. The stretch under the cut is what the predicate sees. */
function bands(lane, variable, y, part, space, decides) {
  const changes = lane.events.filter((event) => Object.hasOwn(event.set, variable));
  const cut = part.kind === 'witness' ? space.x(-0.5) : part.kind === 'schedule' ? space.middle : NaN;
  return [null, ...changes].map((since, index) => {
    const value = since ? since.set[variable] : lane.values[variable];
    const from = since ? space.x(since.column) : space.x(part.from - 1);
    const to = space.x(changes[index]?.column ?? part.to);
    if (!space.shows(from, to)) return null;
    const current = from <= cut && cut < to;
    const [left, right] = [Math.max(from, GUTTER - 4), Math.min(to, space.width + 4)];
    const look = current && decides ? 'deciding' : current ? 'current' : '';
    const text = [`${variable} = ${value}`, value].find((one) => one.length * CHARACTER < right - left - 12)
      ?? clipped(value, right - left - 12);
    const length = text.length * CHARACTER;
    const start = current ? Math.max(left + 6, Math.min(cut + 8, right - length - 6)) : left + 6;
    return tipped(svg(`g.band.${look}.${value === 'false' ? 'off' : ''}`,
      svg('rect', { x: left + 1, y, width: Math.max(1, right - left - 2), height: BAND - 3, rx: 3 }),
      svg('text', { x: start, y: y + 12 }, text)),
    `${lane.process}: ${variable} = ${value}`, since && `since ${lane.file}:${since.line}`);
  });
}

function dots(lane, y, part, space) {
  const values = new Map(Object.entries(lane.values));
  const labelled = lane.events.filter((event) => event.label);
  return lane.events.map((event) => {
    Object.entries(event.set).forEach(([name, value]) => values.set(name, value));
    const x = space.x(event.column);
    if (!space.shows(x)) return null;
    const marked = part.marks.some((one) => one.process === lane.process && one.event === event.number);
    const later = part.kind === 'witness' && event.column >= 0;
    const next = event.label && labelled[labelled.indexOf(event) + 1];
    const room = Math.min(220, next ? space.x(next.column) - x - 8 : 220);
    return tipped(svg(`g.event.${marked ? 'deciding' : ''}.${later ? 'later' : ''}`,
      { 'data-column': event.column },
      svg('circle.target', { cx: x, cy: y, r: Math.min(11, space.zoom / 2 + 1) }),
      svg('circle.dot', { cx: x, cy: y, r: marked ? 6 : Math.min(4, space.zoom / 4 + 1) }),
      event.label && svg('text.label', { x: x + 2, y: y - 10 }, clipped(event.label, room))),
    `${lane.process}, event ${number(event.number)} of ${number(lane.length)} (${lane.file}:${event.line})`,
    event.label, event.text,
    [...values].map(([name, value]) =>
      `${name} = ${value}${Object.hasOwn(event.set, name) ? '  (new)' : ''}`).join('\n'));
  });
}

/** A message to or from a folded process is a short stub, unless it is in flight at the cut. */
function arrow(message, space) {
  const [from, to] = [space.rows.get(message.from), space.rows.get(message.to)];
  const lost = message.received === null;
  const stub = !(from && to) && !message.in_flight;
  let [x1, y1] = [space.x(message.sent), from?.line ?? space.bottom + 14];
  let [x2, y2] = [space.x(message.received), to?.line ?? space.bottom + 14];
  if (lost) [x2, y2] = [(message.in_flight ? space.x(-0.5) : x1) + 36, y1 + 0.8 * (y2 - y1)];
  if (stub && from) [x2, y2] = [x1 + 7, y1 - 17];
  if (stub && to) [x1, y1] = [x2 - 9, y2 - 22];
  if (!space.shows(x1, x2)) return null;
  // A far end is brought to the edge, so that the line still shows which lanes it joins.
  [x1, x2] = [Math.max(x1, GUTTER - 20), Math.min(x2, space.width + 20)];
  const length = Math.hypot(x2 - x1, y2 - y1);
  const loop = from === to && !stub;
  const angle = loop ? 30 : (Math.atan2(y2 - y1, x2 - x1) * 180) / Math.PI;
  const line = `M${x1} ${y1}${loop ? `Q${(x1 + x2) / 2} ${y1 - Math.min(44, length)}` : 'L'} ${x2} ${y2}`;
  const look = message.deciding ? 'deciding' : message.in_flight ? 'flying' : stub ? 'stub' : '';
  const cut = space.x(-0.5);
  return tipped(svg(`g.message.${look}.${lost ? 'lost' : ''}`,
    svg('path.target', { d: line }), svg('path.line', { d: line }),
    svg('path.head', {
      d: lost ? 'M-4-4 4 4M-4 4 4-4' : stub && from ? 'M0 0-5-2.5v5z' : 'M-4 0-12-3.2v6.4z',
      transform: `translate(${x2} ${y2}) rotate(${lost ? 0 : angle})`,
    }),
    message.deciding && svg('text.label', {
      x: cut - 8, y: y1 + ((y2 - y1) * (cut - x1)) / (x2 - x1) - 4, 'text-anchor': 'end',
    }, clipped(message.fields, 260))),
  `${message.from} → ${message.to}${message.in_flight ? ', in flight at the cut' : ''}${lost ? ', lost' : ''}`,
  message.fields);
}

function cutLine(part, space, height) {
  if (part.kind === 'run') return null;
  const x = part.kind === 'witness' ? space.x(-0.5) : space.middle;
  const text = part.kind === 'witness' ? 'the cut: true here' : 'false here, and at every step';
  const half = (text.length * CHARACTER) / 2 + 8;
  return space.shows(x) && svg(`g.cut.${part.kind}`,
    svg('path', { d: `M${x} 20V${height}` }),
    svg('rect', { x: x - half, y: 6, width: 2 * half, height: 20, rx: 10 }),
    svg('text', { x, y: 20, 'text-anchor': 'middle' }, text));
}

function laneName(lane, row, fold) {
  return svg(`g.name.${lane.deciding ? 'deciding' : ''}`,
    tipped(svg('text', { x: 14, y: row.line + 4 }, clipped(lane.process, GUTTER - 48)),
      lane.process, `${plural(lane.length, 'event')} in ${lane.file}`),
    fold && tipped(svg('text.fold', { x: GUTTER - 20, y: row.line + 4, onclick: () => fold(lane.process) }, '×'),
      `Fold ${lane.process}`));
}

export function picture(part, view, reason, fold) {
  const space = geometry(part, view);
  const { x, rows, width } = space;
  const folded = part.processes - part.lanes.length;
  const height = space.bottom + (folded ? 32 : 6);
  const decides = (lane, variable) =>
    reason?.values.some((one) => one.process === lane.process && one.variable === variable);
  const drawn = part.messages.filter((message) => message.in_flight).length;
  const [left, right] = [Math.max(0, x(part.from - 1)), Math.min(width, x(part.to))];
  const box = (spec, x, y, width, height) => svg(spec, { x, y, width: Math.max(0, width), height });
  return svg('svg', { width, height, role: 'img', 'aria-label': 'Space-time diagram' },
    part.kind === 'witness' && box('rect.future', Math.max(0, x(-0.5)), 0, width, height),
    folded > 0 && box('rect.folded', 0, space.bottom + 4, width, 28),
    part.lanes.map((lane) => {
      const row = rows.get(lane.process);
      return [left < right && svg('path.lane', { d: `M${left} ${row.line}H${right}` }),
        row.variables.map((variable, index) =>
          bands(lane, variable, row.line + 9 + BAND * index, part, space, decides(lane, variable)))];
    }),
    part.messages.toReversed().map((message) => arrow(message, space)),
    part.lanes.map((lane) => dots(lane, rows.get(lane.process).line, part, space)),
    cutLine(part, space, height),
    box('rect.gutter', 0, 0, GUTTER, folded ? space.bottom + 4 : height),
    part.lanes.map((lane) => laneName(lane, rows.get(lane.process), part.lanes.length > 1 && fold)),
    folded > 0 && svg('text.aside', { x: 14, y: space.bottom + 22 }, `${plural(folded, 'more process')}, folded`
      + (part.in_flight > drawn ? `, with ${plural(part.in_flight - drawn, 'more message')} in flight` : '')));
}
