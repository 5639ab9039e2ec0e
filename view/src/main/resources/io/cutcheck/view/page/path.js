// The path that makes a cycle or a reaches true: its nodes around a ring, with an arrow for each edge.
import { html, svg } from 'page/dom.js';

const MOST_NODES = 12;
const LONGEST_NAME = 24;
const [WIDTH, HEIGHT, RX, RY] = [640, 220, 150, 84];

const nameOf = (node) => (Array.isArray(node) ? `(${node.join(', ')})` : node);
const short = (name) => ([...name].length > LONGEST_NAME ? `${[...name].slice(0, LONGEST_NAME - 1).join('')}…` : name);
const at = (turn, margin = 0) => [WIDTH / 2 + (RX + margin) * Math.sin(2 * Math.PI * turn), HEIGHT / 2 - (RY + margin) * Math.cos(2 * Math.PI * turn)];

export function pathFigure(path) {
  const closed = JSON.stringify(path[0]) === JSON.stringify(path.at(-1));
  const all = path.map(nameOf).slice(0, closed ? -1 : undefined);
  const names = all.length > MOST_NODES ? [...all.slice(0, MOST_NODES - 2), `${all.length - MOST_NODES + 1} more`, all.at(-1)] : all;
  const gap = 0.018;
  const edges = names.slice(closed ? 0 : 1).map((_, index) => {
    const [from, middle, to] = [index / names.length + gap, (index + 0.5) / names.length, (index + 1) / names.length - gap].map((turn) => at(turn));
    return svg('path', { d: `M${from} A${RX},${RY} 0 0 1 ${middle} A${RX},${RY} 0 0 1 ${to}`, fill: 'none', stroke: 'currentColor', 'marker-end': 'url(#path-head)' });
  });
  const nodes = names.map((name, index) => {
    const [cx, cy] = at(index / names.length);
    const [x, y] = at(index / names.length, 14);
    const side = Math.abs(x - WIDTH / 2) < 1 ? 'middle' : x < WIDTH / 2 ? 'end' : 'start';
    return [svg('circle', { cx, cy, r: 5, fill: 'var(--red)' }),
      svg('text', { x, y, fill: 'currentColor', 'text-anchor': side, 'dominant-baseline': 'middle' }, short(name))];
  });
  return html('div.scroll', { tabindex: 0 },
    svg('svg.path-ring', { width: WIDTH, height: HEIGHT, role: 'img', 'aria-label': `${closed ? 'A cycle' : 'A path'} through ${names.join(', ')}` },
      svg('marker', { id: 'path-head', viewBox: '0 0 8 8', refX: 7, refY: 4, markerWidth: 9, markerHeight: 9, orient: 'auto' },
        svg('path', { d: 'M0,0 L8,4 L0,8 z', fill: 'currentColor' })),
      edges, nodes));
}
