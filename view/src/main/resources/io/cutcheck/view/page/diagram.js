// The diagram's viewport. It holds one window, a little wider than the view, and fetches another
// when the view comes near its edge or the reader asks for something else.
import { saved } from 'page/api.js';
import { diagramTools, legend } from 'page/diagram-tools.js';
import { button, errorNote, html, refill } from 'page/dom.js';
import { drawWindow } from 'page/drawing.js';
import { GUTTER, cutGap, hasCut } from 'page/geometry.js';
import { tooltips } from 'page/tooltips.js';

const LEAST_ZOOM = 6;
const LEAST_LABELLED_ZOOM = 24;
const MOST_ZOOM = 160;
const SETTLE_MILLIS = 120;

/** The parameters of a request that the address keeps. The first three decide the columns. */
const PARAMETERS = ['lanes', 'all', 'follow', 'messages', 'variables', 'event'];
const AXIS = PARAMETERS.slice(0, 3);

const within = (value, least, most) => Math.max(least, Math.min(most, value));
const withoutBlanks = (entries) => Object.fromEntries(entries.filter(([, value]) => value));

/** `source` fetches a window. `options` are the address's, and are kept up to date in it. */
export async function diagram({ source, run, reason, options, signal }) {
  let asked = withoutBlanks(PARAMETERS.map((name) => [name, options.get(name)]));
  const place = options.has('at') && { at: Math.round(options.get('at')) || 0 };
  let shown = await source({ ...asked, ...place });
  const view = { at: shown.at, zoom: within(Number(options.get('zoom')) || 0, 0, MOST_ZOOM), width: 0 };
  let home = place ? 0 : shown.at;
  const canvas = html('div.canvas', { tabindex: 0, role: 'group', 'aria-label': 'Diagram; press ? for its keys' });
  const [key, switches, detail, trouble] = ['span.legend', 'span.chips', 'div.detail', 'div'].map((spec) => html(spec));
  const slider = html('input', {
    type: 'range', 'aria-label': 'Place in the run', oninput: () => move(Number(slider.value)),
  });
  const tips = tooltips(canvas);
  const tools = diagramTools({ run, reason, current: () => ({ shown, asked }), change });
  let timer;
  let fetching = Promise.resolve();

  const reach = () => (view.width - GUTTER) / view.zoom / 2;
  const limits = () => (saved ? [shown.from, shown.to] : [shown.first, shown.end]);

  function render() {
    const fold = !saved && ((name) => change({
      lanes: shown.lanes.map((lane) => lane.process).filter((other) => other !== name).join(','),
    }));
    refill(canvas, drawWindow(shown, view, { fold, choose }));
    [slider.min, slider.max] = limits();
    slider.value = view.at;
    tips.hide();
    showLinkedLine();
  }

  function renderTools() {
    const focused = switches.contains(document.activeElement);
    refill(key, legend(shown));
    refill(switches, tools.switches());
    if (focused) switches.querySelector('button')?.focus();
  }

  /** Shows the causes whole if their labels can still be read; otherwise what is near the cut. */
  function fit() {
    const room = view.width - GUTTER - 2 * cutGap(shown);
    if (shown.scope !== 'all') {
      view.zoom = within((room - 170) / Math.max(1, shown.end - shown.first), LEAST_LABELLED_ZOOM, MOST_ZOOM);
      const centre = (shown.first + shown.end) / 2;
      const latest = hasCut(shown) && shown.scope === 'causes' ? shown.end - (room / 2 - 60) / view.zoom : -Infinity;
      view.at = Math.max(Math.min(centre, shown.first + (room / 2 - 60) / view.zoom), latest);
    } else {
      const near = shown.marks.map((mark) => Math.abs(mark.column)).filter((far) => far < 30);
      const span = Math.min(Math.max(12, ...near), Math.max(shown.at - shown.first, shown.end - shown.at));
      view.zoom = within((room - 60) / (2 * span + 1), LEAST_ZOOM, 110);
      // With no cut to put in the middle, half a screen of nothing would be a waste.
      view.at = hasCut(shown) ? 0 : Math.max(shown.at, Math.floor(Math.min(reach() - 1, shown.end / 2)));
    }
    home = view.at;
  }

  async function fetchWindow(changes) {
    const [from, to] = [Math.max(shown.first, view.at - reach()), Math.min(shown.end, view.at + reach())];
    if (!changes && (saved || (shown.from <= from && to <= shown.to))) return;
    const next = withoutBlanks(Object.entries({ ...asked, ...changes }));
    const newAxis = AXIS.some((name) => next[name] !== asked[name]);
    try {
      shown = await source(newAxis ? next : { ...next, at: Math.round(view.at), columns: Math.ceil(4 * reach()) + 8 });
      asked = next;
      if (newAxis) fit();
      if (!asked.event && !saved) refill(detail);
      refill(trouble);
      render();
      renderTools();
      if (newAxis) await fetchWindow();
    } catch (error) {
      refill(trouble, errorNote(error));
    }
  }

  function remember() {
    if (signal.aborted) return;
    const kept = { ...(options.has('schedule') && { schedule: true }), ...asked, at: Math.round(view.at), zoom: Math.round(view.zoom) };
    history.replaceState(null, '', `${location.hash.split('?')[0]}?${new URLSearchParams(kept)}`);
  }

  /** One fetch at a time, so that a slow node gets no queue of windows that nobody wants. */
  function change(changes) {
    fetching = fetching.then(() => fetchWindow(changes)).then(remember);
  }

  function move(at, zoom = view.zoom) {
    Object.assign(view, { at: within(at, ...limits()), zoom: within(zoom, LEAST_ZOOM, MOST_ZOOM) });
    render();
    clearTimeout(timer);
    timer = setTimeout(change, SETTLE_MILLIS);
  }

  function showLine(lane, event) {
    const mark = shown.marks.find((one) => one.process === lane.process && one.event === event.number);
    refill(detail, html('b', `${lane.file}:${event.line}`), html('code', (mark ?? event).text));
  }

  /** A link's event may be outside the first window, so this is tried on each until it has a line. */
  function showLinkedLine() {
    for (const lane of detail.hasChildNodes() ? [] : shown.lanes) {
      const event = lane.events.find(({ number }) => asked.event === `${lane.process}:${number}`);
      if (event) showLine(lane, event);
    }
  }

  /** Shows an event's log line, and marks its past and future. */
  function choose(lane, event) {
    showLine(lane, event);
    if (!saved) change({ event: `${lane.process}:${event.number}` });
  }

  const zoomBy = (factor) => move(view.at, view.zoom * factor);
  const keys = new Map(Object.entries({
    ArrowLeft: (far) => move(view.at - (far ? 2 * reach() : Math.ceil(reach() / 8))),
    ArrowRight: (far) => move(view.at + (far ? 2 * reach() : Math.ceil(reach() / 8))),
    '+': () => zoomBy(1.3), '=': () => zoomBy(1.3), '-': () => zoomBy(1 / 1.3),
    0: () => move(home), Home: () => move(-Infinity), End: () => move(Infinity),
    n: () => tips.step(1), p: () => tips.step(-1), Escape: () => tips.hide(),
    a: () => switches.querySelector('#scope')?.click(),
    Enter: () => canvas.querySelector('.picked')?.dispatchEvent(new Event('click')),
  }));
  canvas.addEventListener('keydown', (event) => {
    if (!keys.has(event.key) || event.ctrlKey || event.metaKey || event.altKey) return;
    event.preventDefault();
    keys.get(event.key)(event.shiftKey);
  });
  canvas.addEventListener('wheel', (event) => {
    const sideways = event.shiftKey ? event.deltaY || event.deltaX : event.deltaX;
    if (event.ctrlKey) zoomBy(Math.exp(-within(event.deltaY, -30, 30) / 100));
    else if (event.shiftKey || Math.abs(sideways) > Math.abs(event.deltaY)) move(view.at + sideways / view.zoom);
    else return;
    event.preventDefault();
  }, { passive: false });
  let grabbed;
  canvas.addEventListener('pointerdown', ({ clientX }) => (grabbed = { x: clientX, at: view.at }));
  canvas.addEventListener('pointermove', ({ buttons, clientX, pointerId }) => {
    if (buttons !== 1 || !grabbed || Math.abs(clientX - grabbed.x) < 3) return;
    canvas.setPointerCapture(pointerId);
    move(grabbed.at - (clientX - grabbed.x) / view.zoom);
  });

  const resized = new ResizeObserver(() => {
    if (!canvas.clientWidth || canvas.clientWidth === view.width) return;
    const kept = { ...(view.zoom && { zoom: view.zoom }), ...((place || view.width) && { at: view.at }) };
    view.width = canvas.clientWidth;
    fit();
    Object.assign(view, kept);
    render();
    fetching = fetching.then(() => fetchWindow());
  });
  resized.observe(canvas);
  signal.addEventListener('abort', () => (resized.disconnect(), clearTimeout(timer)));
  renderTools();

  const element = html(`section.card.diagram.${shown.kind}`,
    html('div.row.tools', switches, key, slider,
      button('−', () => zoomBy(1 / 1.3), { 'aria-label': 'Zoom out' }),
      button('+', () => zoomBy(1.3), { 'aria-label': 'Zoom in' }),
      hasCut(shown) && button('Reset', () => (fit(), move(view.at)))),
    trouble, canvas, detail, tools.fields && html('div.row.tools.fields', tools.fields), tips.element);
  const goTo = ({ process, event, file, line }) => {
    const { column } = shown.marks.find((mark) => mark.process === process && mark.event === event);
    if (Math.abs(column - view.at) > reach() - 2) move(column);
    choose({ process, file }, { number: event, line });
    canvas.focus();
  };
  return { element, marks: shown.marks, goTo };
}
