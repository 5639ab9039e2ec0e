// All of the page is built here, from elements and text nodes. Nothing is ever parsed as markup,
// so whatever a log says stays text.
import { signOut } from 'page/api.js';

function populate(element, classes, parts) {
  element.classList.add(...classes.filter(Boolean));
  for (const part of parts.flat(Infinity)) {
    if (part?.constructor !== Object) {
      if (part || part === 0) element.append(part);
      continue;
    }
    for (const [name, value] of Object.entries(part)) {
      if (name.startsWith('on')) element.addEventListener(name.slice(2), value);
      else if (name === 'style') Object.assign(element.style, value);
      else if (value !== false && value != null) element.setAttribute(name, value);
    }
  }
  return element;
}

/** As in html('a.chip.failed', {href}, 'text', [children]). Parts that are false are left out. */
export function html(spec, ...parts) {
  const [tag, ...classes] = spec.split('.');
  return populate(document.createElement(tag), classes, parts);
}

export function svg(spec, ...parts) {
  const [tag, ...classes] = spec.split('.');
  return populate(document.createElementNS('http://www.w3.org/2000/svg', tag), classes, parts);
}

export function refill(element, ...parts) {
  element.replaceChildren();
  return populate(element, [], parts);
}

/** Refills a live part of the page, and leaves the keyboard on the link that it was on. */
export function refresh(element, ...parts) {
  const focused = element.contains(document.activeElement) && document.activeElement.href;
  refill(element, parts);
  [...element.querySelectorAll('a')].find((a) => a.href === focused)?.focus({ preventScroll: true });
}

export const button = (text, onclick, more = {}) =>
  html('button', { type: 'button', onclick }, more, text);

export const table = (headings, rows) =>
  html('div.scroll', { tabindex: 0 }, html('table',
    html('thead', html('tr', headings.map((heading) => html('th', { scope: 'col' }, heading)))),
    html('tbody', rows.map((cells) => html('tr', cells.map((cell) => html('td', cell)))))));

export const tile = (value, label, kind) =>
  html(`div.tile.${value ? kind : ''}`, html('b', number(value)), label);

export const number = (value) => value.toLocaleString('en-US');

export const plural = (value, noun) =>
  `${number(value)} ${noun}${value === 1 ? '' : /(s|ch)$/.test(noun) ? 'es' : 's'}`;

export const path = (...segments) => `/${segments.map(encodeURIComponent).join('/')}`;

export const link = (...segments) => `#${path(...segments)}`;

/** A run may be in several batches, so a link to it says from which one it was followed. */
export const inBatch = (batch, href) => (batch ? link('batches', batch) + href.slice(1) : href);

/** Opens that screen, also if it is the one that is open. */
export function go(href) {
  if (location.hash === href) dispatchEvent(new HashChangeEvent('hashchange'));
  else location.hash = href;
}

/** The text with the stretch at fault marked. */
export const pointAt = (text, { position, end }) => [
  text.slice(0, position),
  html('mark', text.slice(position, end) || ' '),
  text.slice(end),
];

export const errorNote = (error) =>
  html(`p.note.${error.harmless ? '' : 'failed'}`, { role: 'alert' }, error.message,
    error.status === 403 && [' ', button('Use another token', signOut)]);

/** The clipboard exists only on https and loopback. Elsewhere the reader copies by hand. */
export function copyButton(label, text) {
  return button(label, async ({ currentTarget }) => {
    currentTarget.parentNode.querySelector('.note')?.remove();
    const value = await Promise.resolve(text()).catch((error) => currentTarget.after(errorNote(error)));
    if (value === undefined) return;
    try {
      await navigator.clipboard.writeText(value);
      currentTarget.textContent = 'Copied';
      setTimeout(() => (currentTarget.textContent = label), 1500);
    } catch {
      const area = html('textarea', { readonly: '', 'aria-label': label }, value);
      currentTarget.replaceWith(area);
      area.select();
    }
  });
}
