// Draws a window of the diagram: a lane for each open process, time running to the right.
import { arrow, messageLabels } from 'page/arrows.js';
import { number, plural, svg } from 'page/dom.js';
import { BAND, CHARACTER, GUTTER, clipped, geometry, pill, withTooltip } from 'page/geometry.js';

/** A variable's values along a lane. The stretch under the cut is what the predicate sees. */
function bands(lane, variable, y, shown, space, decides) {
  const changes = lane.events.filter((event) => Object.hasOwn(event.set, variable));
  const cut = shown.kind === 'witness' ? space.x(-0.5) : shown.kind === 'schedule' ? space.middle : NaN;
  return [null, ...changes].map((since, index) => {
    const value = since ? since.set[variable] : lane.values[variable];
    const from = since ? space.x(since.column) : space.x(shown.from - 1);
    const to = space.x(changes[index]?.column ?? shown.to);
    if (!space.shows(from, to)) return null;
    const current = from <= cut && cut < to;
    const [left, right] = [Math.max(from, GUTTER - 4), Math.min(to, space.width + 4)];
    const look = current && decides ? 'deciding' : current ? 'current' : '';
    const text = [`${variable} = ${value}`, value].find((one) => one.length * CHARACTER < right - left - 12)
      ?? clipped(value, right - left - 12);
    const length = text.length * CHARACTER;
    const start = current ? Math.max(left + 6, Math.min(cut - length / 2, right - length - 6)) : left + 6;
    return withTooltip(svg(`g.band.${look}.${value === 'false' ? 'off' : ''}`,
      svg('rect', { x: left + 1, y, width: Math.max(1, right - left - 2), height: BAND - 3, rx: 3 }),
      svg('text', { x: start, y: y + 12 }, text)),
    `${lane.process}: ${variable} = ${value}`, since && `since ${lane.file}:${since.line}`);
  });
}

function dots(lane, y, shown, space) {
  const values = new Map(Object.entries(lane.values));
  const labelled = lane.events.filter((event) => event.label);
  return lane.events.map((event) => {
    Object.entries(event.set).forEach(([name, value]) => values.set(name, value));
    const x = space.x(event.column);
    if (!space.shows(x)) return null;
    const marked = shown.marks.some((one) => one.process === lane.process && one.event === event.number);
    const later = shown.kind === 'witness' && event.column >= 0;
    const next = event.label && labelled[labelled.indexOf(event) + 1];
    const room = Math.min(220, next ? space.x(next.column) - x - 8 : 220);
    return withTooltip(svg(`g.event.${marked ? 'deciding' : ''}.${later ? 'later' : ''}`,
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

function cutLine(shown, space, height) {
  if (shown.kind === 'run') return null;
  const x = shown.kind === 'witness' ? space.x(-0.5) : space.middle;
  const text = shown.kind === 'witness' ? 'the cut: true here' : 'false here, and at every step';
  return space.shows(x)
    && svg(`g.cut.${shown.kind}`, svg('path', { d: `M${x} 20V${height}` }), pill(x, 17, text, 20));
}

function laneName(lane, row, fold) {
  return svg(`g.name.${lane.deciding ? 'deciding' : ''}`,
    withTooltip(svg('text', { x: 14, y: row.line + 4 }, clipped(lane.process, GUTTER - 48)),
      lane.process, `${plural(lane.length, 'event')} in ${lane.file}`),
    fold && withTooltip(svg('text.fold', { x: GUTTER - 20, y: row.line + 4, onclick: () => fold(lane.process) }, '×'),
      `Fold ${lane.process}`));
}

export function drawWindow(shown, view, reason, fold) {
  const space = geometry(shown, view);
  const { x, rows, width } = space;
  const folded = shown.processes - shown.lanes.length;
  const height = space.bottom + (folded ? 32 : 6);
  const decides = (lane, variable) => (reason
    ? reason.values.some((one) => one.process === lane.process && one.variable === variable)
    : lane.deciding);
  const arrows = (deciding) => shown.messages
    .filter((message) => (message.deciding !== null) === deciding)
    .map((message) => arrow(message, space));
  const [left, right] = [Math.max(0, x(shown.from - 1)), Math.min(width, x(shown.to))];
  const box = (spec, x, y, width, height) => svg(spec, { x, y, width: Math.max(0, width), height });
  return svg('svg', { width, height, role: 'img', 'aria-label': 'Space-time diagram' },
    shown.kind === 'witness' && box('rect.future', Math.max(0, x(-0.5)), 0, width, height),
    folded > 0 && box('rect.folded', 0, space.bottom + 4, width, 28),
    arrows(false), cutLine(shown, space, height),
    shown.lanes.map((lane) => {
      const row = rows.get(lane.process);
      return [left < right && svg('path.lane', { d: `M${left} ${row.line}H${right}` }),
        row.variables.map((variable, index) =>
          bands(lane, variable, row.line + 9 + BAND * index, shown, space, decides(lane, variable)))];
    }),
    arrows(true),
    shown.lanes.map((lane) => dots(lane, rows.get(lane.process).line, shown, space)),
    messageLabels(shown.messages, space),
    box('rect.gutter', 0, 0, GUTTER, folded ? space.bottom + 4 : height),
    shown.lanes.map((lane) => laneName(lane, rows.get(lane.process), shown.lanes.length > 1 && fold)),
    folded > 0 && svg('text.aside', { x: 14, y: space.bottom + 22 },
      `${plural(folded, 'more process')}, folded; short arrows are messages to and from them`));
}
