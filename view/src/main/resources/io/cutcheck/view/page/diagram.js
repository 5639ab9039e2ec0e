// The diagram's controls. It holds one window, a little wider than the view, and fetches another
// when the view comes near its edge.
import { saved } from 'page/api.js';
import { button, errorNote, html, number, refill } from 'page/dom.js';
import { drawWindow } from 'page/drawing.js';
import { GUTTER } from 'page/geometry.js';
import { tooltips } from 'page/tooltips.js';

const LEAST_ZOOM = 6;
const MOST_ZOOM = 160;
const SETTLE_MILLIS = 120;

const legend = ({ kind, in_flight: flying }) => ({
  witness: [['deciding', 'makes it true'], ['future', 'not yet happened'],
    ...(flying ? [['flying', `in flight at the cut (${number(flying)})`], ['lost', 'lost']] : [])],
  schedule: [['current', 'the state at one step of an avoiding schedule; pan to step through it']],
  run: [['plain', 'the run in causal order; there is no witness or schedule to draw']],
})[kind].map(([look, words]) => html(`span.${look}`, words));

const within = (value, least, most) => Math.max(least, Math.min(most, value));

/** `source` fetches a window. `options` are the address's, and are kept up to date in it. */
export async function diagram(source, reason, options, signal) {
  const wanted = Object.fromEntries([...options].filter(([name]) => ['lanes', 'at'].includes(name)));
  let shown = await source(wanted);
  let lanes = wanted.lanes;
  const home = wanted.at ? 0 : shown.at;
  const view = { at: shown.at, zoom: within(Number(options.get('zoom')), 0, MOST_ZOOM), width: 0 };
  const canvas = html('div.canvas', { tabindex: 0, 'aria-label': 'Diagram; press ? for its keys' });
  const trouble = html('div');
  const names = html('datalist', { id: 'folded' });
  const slider = html('input', {
    type: 'range', 'aria-label': 'Place in the run', oninput: () => move(Number(slider.value)),
  });
  const tips = tooltips(canvas);
  let timer;
  let fetching = Promise.resolve();

  const reach = () => (view.width - GUTTER) / view.zoom / 2;
  const limits = () => (saved ? [shown.from, shown.to] : [shown.first, shown.end]);
  const open = () => shown.lanes.map((lane) => lane.process);

  function render() {
    const fold = !saved && ((name) => setLanes(open().filter((other) => other !== name)));
    refill(canvas, drawWindow(shown, view, reason, fold));
    [slider.min, slider.max] = limits();
    slider.value = view.at;
    tips.hide();
  }

  async function fetchWindow(newLanes) {
    const [from, to] = [Math.max(shown.first, view.at - reach()), Math.min(shown.end, view.at + reach())];
    if (!newLanes && (saved || (shown.from <= from && to <= shown.to))) return;
    const chosen = newLanes ?? lanes;
    const columns = Math.ceil(4 * reach()) + 8;
    try {
      shown = await source({ at: Math.round(view.at), columns, ...(chosen && { lanes: chosen }) });
      lanes = chosen;
      if (newLanes) view.at = shown.at;
      refill(names, shown.folded.map((name) => html('option', { value: name })));
      refill(trouble);
      render();
    } catch (error) {
      refill(trouble, errorNote(error));
    }
  }

  function remember() {
    if (signal.aborted) return;
    const kept = { at: Math.round(view.at), zoom: Math.round(view.zoom), ...(lanes && { lanes }) };
    history.replaceState(null, '', `${location.hash.split('?')[0]}?${new URLSearchParams(kept)}`);
  }

  /** One fetch at a time, so that a slow node gets no queue of windows that nobody wants. */
  const settle = (newLanes) => (fetching = fetching.then(() => fetchWindow(newLanes)).then(remember));

  function move(at, zoom = view.zoom) {
    Object.assign(view, { at: within(at, ...limits()), zoom: within(zoom, LEAST_ZOOM, MOST_ZOOM) });
    render();
    clearTimeout(timer);
    timer = setTimeout(settle, SETTLE_MILLIS);
  }

  /** Other lanes mean other columns. Only the cut, and the run's ends, stay where they are. */
  function setLanes(processes) {
    if (shown.kind === 'witness') view.at = 0;
    settle(processes.join(','));
  }

  const zoomBy = (factor) => move(view.at, view.zoom * factor);
  const keys = new Map(Object.entries({
    ArrowLeft: (far) => move(view.at - (far ? 2 * reach() : Math.ceil(reach() / 8))),
    ArrowRight: (far) => move(view.at + (far ? 2 * reach() : Math.ceil(reach() / 8))),
    '+': () => zoomBy(1.3), '=': () => zoomBy(1.3), '-': () => zoomBy(1 / 1.3),
    0: () => move(home), Home: () => move(-Infinity), End: () => move(Infinity),
    n: () => tips.step(1), p: () => tips.step(-1), Escape: () => tips.hide(),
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
    view.width = canvas.clientWidth;
    // Open wide enough to show the deciding events, unless they are too far to read.
    const near = shown.marks.map((mark) => Math.abs(mark.column)).filter((far) => far < 30);
    const span = Math.min(Math.max(12, ...near), Math.max(shown.at - shown.first, shown.end - shown.at));
    view.zoom = within(view.zoom || (view.width - GUTTER - 200) / (2 * span + 1), LEAST_ZOOM, 110);
    // With no cut to put in the middle, half a screen of nothing would be a waste.
    if (shown.kind !== 'witness' && !wanted.at && view.at === shown.at) {
      view.at = Math.max(view.at, Math.floor(Math.min(reach() - 1, shown.end / 2)));
    }
    render();
    fetching = fetching.then(() => fetchWindow());
  });
  resized.observe(canvas);
  signal.addEventListener('abort', () => (resized.disconnect(), clearTimeout(timer)));
  refill(names, shown.folded.map((name) => html('option', { value: name })));

  const unfold = html('input', {
    list: 'folded', placeholder: 'Unfold a process', 'aria-label': 'Unfold a process',
    onchange: () => (unfold.value && setLanes([...open(), unfold.value.trim()]), (unfold.value = '')),
  });
  const element = html('section.card.diagram',
    html('div.row.tools',
      html('span.legend', legend(shown)),
      !saved && shown.processes > 1 && [unfold, names], slider,
      button('−', () => zoomBy(1 / 1.3), { 'aria-label': 'Zoom out' }),
      button('+', () => zoomBy(1.3), { 'aria-label': 'Zoom in' }),
      shown.kind === 'witness' && button('To the cut', () => move(0))),
    canvas, tips.element, trouble);
  const goTo = ({ process, event }) => {
    move(shown.marks.find((mark) => mark.process === process && mark.event === event).column);
    canvas.focus();
  };
  return { element, marks: shown.marks, goTo };
}
