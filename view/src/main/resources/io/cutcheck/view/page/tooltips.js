// Shows what the pointer, or the keyboard, has picked in the diagram.
import { html, refill } from 'page/dom.js';

export function tooltips(canvas) {
  const element = html('div.tip', { role: 'status', hidden: '' });
  let picked;

  function hide() {
    picked?.classList.remove('picked');
    picked = null;
    element.hidden = true;
  }

  function pick(target, x, y) {
    hide();
    picked = target;
    target.classList.add('picked');
    const [title, ...lines] = target.tip;
    refill(element, html('b', title), lines.map((line) => line && html('pre', line))).hidden = false;
    const { offsetWidth, offsetHeight } = element;
    element.style.left = `${Math.max(4, Math.min(x + 14, innerWidth - offsetWidth - 20))}px`;
    element.style.top = `${y + offsetHeight + 20 > innerHeight ? Math.max(4, y - offsetHeight - 14) : y + 16}px`;
  }

  /** Goes through the events in view in the order of time, starting from the middle. */
  function step(by) {
    const events = [...canvas.querySelectorAll('.event')].sort((a, b) => a.dataset.column - b.dataset.column);
    const at = events.indexOf(picked);
    const next = events[at < 0 ? events.length >> 1 : at + by];
    if (!next) return;
    const { left, bottom } = next.querySelector('.dot').getBoundingClientRect();
    pick(next, left, bottom);
  }

  canvas.addEventListener('pointermove', ({ target, clientX, clientY, buttons }) => {
    const found = [target, target.parentNode].find((one) => one?.tip);
    if (found && !buttons) pick(found, clientX, clientY);
    else hide();
  });
  canvas.addEventListener('pointerleave', hide);
  canvas.addEventListener('blur', hide);
  return { element, hide, step };
}
