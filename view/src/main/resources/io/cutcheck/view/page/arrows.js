// Draws the diagram's messages.
import { svg } from 'page/dom.js';
import { GUTTER, clipped, pill, withTooltip } from 'page/geometry.js';

/** A message to or from a folded process is a short stub, unless it is a deciding one. */
function endpoints(message, space) {
  const [from, to] = [space.rows.get(message.from), space.rows.get(message.to)];
  const stub = !(from && to) && message.deciding === null;
  let [x1, y1] = [space.x(message.sent), from?.line ?? space.bottom + 14];
  let [x2, y2] = [space.x(message.received), to?.line ?? space.bottom + 14];
  if (message.received === null) {
    [x2, y2] = [(message.in_flight ? space.x(-0.5) : x1) + 50, y1 + 0.8 * (y2 - y1)];
  }
  if (stub && from) [x2, y2] = [x1 + 7, y1 - 17];
  if (stub && to) [x1, y1] = [x2 - 9, y2 - 22];
  // A far end is brought to the edge, so that the line still shows which lanes it joins.
  return space.shows(x1, x2) && {
    x1: Math.max(x1, GUTTER - 20), y1, x2: Math.min(x2, space.width + 20), y2,
    stub, leaves: stub && from, loop: from === to && !stub,
  };
}

export function arrow(message, space) {
  const found = endpoints(message, space);
  if (!found) return null;
  const { x1, y1, x2, y2, stub, leaves, loop } = found;
  const lost = message.received === null;
  // A straight line might run through an event of a lane in between, and seem to end there.
  const bend = !loop && !stub && message.deciding === null && space.touchesEvent(found) ? 44 : 0;
  const [xc, yc] = [(x1 + x2) / 2 + bend, loop ? y1 - Math.min(44, x2 - x1) : (y1 + y2) / 2];
  const angle = loop ? 30 : (Math.atan2(y2 - yc, x2 - xc) * 180) / Math.PI;
  const line = `M${x1} ${y1}Q${xc} ${yc} ${x2} ${y2}`;
  const look = message.deciding !== null ? 'deciding' : message.in_flight ? 'flying' : '';
  return withTooltip(svg(`g.message.${look}.${stub ? 'stub' : ''}.${lost ? 'lost' : ''}`,
    svg('path.target', { d: line }), svg('path.line', { d: line }),
    svg('path.head', {
      d: lost ? 'M-3-3 3 3M-3 3 3-3' : leaves ? 'M0 0-5-2.5v5z' : 'M-4 0-12-3.2v6.4z',
      transform: `translate(${x2} ${y2}) rotate(${lost ? 0 : angle})`,
    })),
  `${message.from} → ${message.to}${message.in_flight ? ', in flight at the cut' : ''}${lost ? ', lost' : ''}`,
  message.fields);
}

/** What the deciding messages carry, at the cut or else halfway, for as many as have room. */
export function messageLabels(messages, space) {
  const taken = [];
  return messages.filter((message) => message.deciding).map((message) => {
    const { x1, y1, x2, y2, loop } = endpoints(message, space);
    const x = message.in_flight ? space.x(-0.5) : (x1 + x2) / 2;
    const y = loop ? y1 - 18 : y1 + ((y2 - y1) * (x - x1)) / (x2 - x1 || 1);
    if (!space.shows(x) || taken.some((other) => Math.abs(other - y) < 17)) return null;
    taken.push(y);
    return svg('g.message-label', pill(x, y, clipped(message.deciding, message.in_flight ? 2 * space.gap : 220), 16));
  });
}
