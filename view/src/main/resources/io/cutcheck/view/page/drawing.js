// Draws a window of the diagram: a lane for each open process, time running to the right.
import { arrow, messageLabels } from 'page/arrows.js';
import { number, plural, svg } from 'page/dom.js';
import {
  BAND, CHARACTER, GUTTER, LABEL_ROW, clipped, geometry, hasCut, pill, withTooltip,
} from 'page/geometry.js';

const CUT_TEXT = {
  witness: 'the cut: true here', miss: 'the nearest miss', schedule: 'false here, and at every step',
};

/** A variable's values along a lane. The stretch under the cut is what the predicate sees. */
function band(lane, { variable, segments }, y, shown, space) {
  const cut = hasCut(shown) ? space.x(-0.5) : shown.kind === 'schedule' ? space.middle : NaN;
  // Beyond the events that are shown the values are not known, but their names need some room.
  const margin = shown.scope === 'all' ? 0 : 70;
  return segments.map(({ column, value, deciding }, index) => {
    const from = space.x(column) - (index === 0 && shown.from === shown.first ? margin : 0);
    const to = index + 1 < segments.length ? space.x(segments[index + 1].column)
      : space.x(shown.to) + (shown.to === shown.end ? margin : 0);
    if (!space.shows(from, to)) return null;
    const current = from <= cut && cut < to;
    const [left, right] = [Math.max(from, GUTTER - 4), Math.min(to, space.width + 4)];
    const look = deciding ? 'deciding' : current ? 'current' : '';
    const text = [`${variable} = ${value}`, value].find((one) => one.length * CHARACTER < right - left - 12)
      ?? clipped(value, right - left - 12);
    const length = text.length * CHARACTER;
    const start = current ? Math.max(left + 6, Math.min(cut - length / 2, right - length - 10)) : left + 6;
    return withTooltip(svg(`g.band.${look}.${['false', 'absent'].includes(value) ? 'off' : ''}`,
      svg('rect', { x: left + 1, y, width: Math.max(1, right - left - 2), height: BAND - 3, rx: 3 }),
      svg('text', { x: start, y: y + 12 }, text)),
    `${lane.process}: ${variable} = ${value}`);
  });
}

/** In full where only some events are shown; otherwise as much as fits before the next one. */
function label(event, next, row, space) {
  const x = space.x(event.column);
  if (!row.labels) {
    const room = Math.min(220, next ? space.x(next.column) - x - 8 : 220);
    return svg('text.label', { x: x + 2, y: row.line - 10 }, clipped(event.label, room));
  }
  const place = row.labels.get(event);
  const y = row.line - 11 - LABEL_ROW * place?.row;
  return place && [place.row > 0 && svg('path.leader', { d: `M${x} ${y + 3}V${row.line - 6}` }),
    svg('text.label', { x: place.left, y }, event.label)];
}

function relation({ cone }, { number: own }) {
  if (!cone) return '';
  if (own <= cone.past) return own >= cone.future ? 'chosen' : 'past';
  return own >= cone.future ? 'after' : 'concurrent';
}

function dots(lane, row, shown, space, choose) {
  const values = new Map(Object.entries(lane.values));
  const labelled = lane.events.filter((event) => event.label);
  const y = row.line;
  return lane.events.map((event, index) => {
    Object.entries(event.set).forEach(([name, value]) => values.set(name, value));
    const x = space.x(event.column);
    if (!space.shows(x)) return null;
    const marked = shown.marks.find((one) => one.process === lane.process && one.event === event.number);
    const later = hasCut(shown) && event.column >= 0;
    const previous = lane.events[index - 1];
    return [event.skipped > 0 && previous && withTooltip(
      svg('path.skipped', { d: `M${space.x(previous.column) + 7} ${y}H${x - 7}` }),
      `${plural(event.skipped, 'event')} not shown`),
    withTooltip(svg(`g.event.${marked ? 'deciding' : ''}.${later ? 'later' : ''}.${relation(lane, event)}`,
      { 'data-column': event.column, 'data-event': `${lane.process}:${event.number}`, onclick: () => choose(lane, event) },
      svg('circle.target', { cx: x, cy: y, r: Math.min(11, space.zoom / 2 + 1) }),
      marked?.culprit && svg('circle.culprit', { cx: x, cy: y, r: 10 }),
      svg('circle.dot', { cx: x, cy: y, r: marked ? 6 : Math.min(4, space.zoom / 4 + 1) }),
      event.label && label(event, labelled[labelled.indexOf(event) + 1], row, space)),
    `${lane.process}, event ${number(event.number)} of ${number(lane.length)} (${lane.file}:${event.line})`,
    event.label, event.text,
    [...values].map(([name, value]) =>
      `${name} = ${value}${Object.hasOwn(event.set, name) ? '  (changed)' : ''}`).join('\n'))];
  });
}

function cutLine(shown, space, height) {
  if (shown.kind === 'run') return null;
  const x = hasCut(shown) ? space.x(-0.5) : space.middle;
  return space.shows(x) && svg(`g.cut.${shown.kind}`,
    svg('path', { d: `M${x} 20V${height}` }), pill(x, 17, CUT_TEXT[shown.kind], 20));
}

function laneName(lane, row, fold) {
  return svg(`g.name.${lane.deciding ? 'deciding' : ''}`,
    withTooltip(svg('text', { x: 14, y: row.line + 4 }, clipped(lane.process, GUTTER - 40)),
      lane.process, `${plural(lane.length, 'event')} in ${lane.file}`),
    fold && withTooltip(svg('text.fold', { x: GUTTER - 16, y: row.line + 4, onclick: () => fold(lane.process) }, '×'),
      `Fold ${lane.process}`));
}

/** `fold` is given a process, and `choose` a lane and one of its events. */
export function drawWindow(shown, view, { fold, choose }) {
  const space = geometry(shown, view);
  const { x, rows, width } = space;
  const whole = shown.scope === 'all';
  const folded = shown.processes - shown.lanes.length;
  const height = space.bottom + (folded ? 32 : 6);
  const arrows = (deciding) => shown.messages
    .filter((message) => (message.deciding !== null) === deciding)
    .map((message) => arrow(message, space));
  const [left, right] = whole ? [Math.max(0, x(shown.from - 1)), Math.min(width, x(shown.to))] : [0, width];
  const box = (spec, x, y, width, height) => svg(spec, { x, y, width: Math.max(0, width), height });
  return svg('svg', { width, height, role: 'img', 'aria-label': 'Space-time diagram' },
    hasCut(shown) && box('rect.future', Math.max(0, x(-0.5)), 0, width, height),
    folded > 0 && box('rect.folded', 0, space.bottom + 4, width, 28),
    cutLine(shown, space, height), whole && arrows(false),
    shown.lanes.map((lane) => {
      const { line } = rows.get(lane.process);
      return [left < right && svg('path.lane', { d: `M${left} ${line}H${right}` }),
        lane.bands.map((one, index) => band(lane, one, line + 9 + BAND * index, shown, space))];
    }),
    !whole && arrows(false), arrows(true),
    shown.lanes.map((lane) => dots(lane, rows.get(lane.process), shown, space, choose)),
    messageLabels(shown.messages, space),
    box('rect.gutter', 0, 0, GUTTER, folded ? space.bottom + 4 : height),
    shown.lanes.map((lane) => laneName(lane, rows.get(lane.process), shown.lanes.length > 1 && fold)),
    folded > 0 && svg('text.aside', { x: 14, y: space.bottom + 22 },
      `${plural(folded, 'more process')}, folded${whole ? '; short arrows are messages to and from them' : ''}`));
}
