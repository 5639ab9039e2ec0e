// The keys that work on every screen, and the choice of light or dark.

/** Without a choice the system's setting holds. A saved page may have nowhere to keep one. */
function chooseTheme(theme) {
  try {
    if (theme) localStorage.setItem('theme', theme);
    theme ??= localStorage.getItem('theme');
  } catch {
    // It then lasts until the page is closed.
  }
  document.documentElement.style.colorScheme = theme ?? '';
}

function switchTheme() {
  const chosen = document.documentElement.style.colorScheme;
  const dark = chosen ? chosen === 'dark' : matchMedia('(prefers-color-scheme: dark)').matches;
  chooseTheme(dark ? 'light' : 'dark');
}

function stepThroughLinks(step) {
  const links = [...document.querySelectorAll('main a')];
  const at = links.indexOf(document.activeElement);
  links.at(at < 0 ? Math.min(step, 0) : (at + step) % links.length)?.focus();
}

export function listenForKeys() {
  const help = document.getElementById('help');
  const actions = new Map(Object.entries({
    j: () => stepThroughLinks(1),
    k: () => stepThroughLinks(-1),
    u: () => [...document.querySelectorAll('.brand, #crumbs a')].at(-2)?.click(),
    d: () => document.querySelector('.canvas')?.focus(),
    t: switchTheme,
    '/': () => document.getElementById('query')?.focus(),
    '?': () => help.showModal(),
  }));
  chooseTheme();
  document.getElementById('theme').addEventListener('click', switchTheme);
  document.getElementById('keys').addEventListener('click', () => help.showModal());
  help.querySelector('button').addEventListener('click', () => help.close());
  addEventListener('keydown', (event) => {
    if (event.target.matches('input, textarea, .editor')) {
      if (event.key === 'Escape' && !event.defaultPrevented) event.target.blur();
    } else if (actions.has(event.key) && !event.ctrlKey && !event.metaKey && !event.altKey) {
      event.preventDefault();
      actions.get(event.key)();
    }
  });
}
