// Picks the screen that the address names. The address holds all that a link needs.
import { saved, setToken, signOut } from 'page/api.js';
import { batchScreen } from 'page/batch.js';
import { clusterScreen } from 'page/cluster.js';
import { button, errorNote, html, link, refill } from 'page/dom.js';
import { homeScreen } from 'page/home.js';
import { issueScreen, issuesScreen } from 'page/issues.js';
import { listenForKeys } from 'page/keyboard.js';
import { runScreen } from 'page/run.js';
import { exitNote, savedPart } from 'page/standing.js';
import { verdictScreen } from 'page/verdict.js';

const signOutButton = document.getElementById('sign-out');
let leaving;

function openScreen(context, segments) {
  const [place, name, kind, check, query] = segments;
  if (place === 'batches' && kind === 'runs') return openScreen({ ...context, from: name }, segments.slice(2));
  if (place === 'runs' && kind === 'queries') return verdictScreen(context, name, { key: check });
  if (place === 'runs' && query) return verdictScreen(context, name, { suite: check, name: query });
  if (place === 'runs') return runScreen(context, name, check);
  if (place === 'batches') return batchScreen(context, name, check);
  if (place === 'suites') return check ? issueScreen(context, name, check) : issuesScreen(context, name);
  if (place === 'cluster') return clusterScreen(context);
  return saved ? batchScreen(context, saved.digest.batch) : homeScreen(context);
}

function tokenForm() {
  const enter = () => (setToken(token.value), route());
  const token = html('input', {
    id: 'token', type: 'password', 'aria-label': 'Token', autofocus: '',
    onkeydown: ({ key }) => key === 'Enter' && enter(),
  });
  const refused = sessionStorage.getItem('token');
  return html('section.card.token', html('h1', 'This cluster needs a token'),
    html('p', 'A reading token shows everything and asks single runs. It is kept in this tab only.'),
    refused && html('p.note.failed', 'That token was refused.'),
    html('div.row', token, button('Continue', enter, { class: 'primary' })));
}

async function route() {
  leaving?.abort();
  const { signal } = (leaving = new AbortController());
  const [address, parameters] = location.hash.slice(2).split('?');
  const show = (crumbs, ...parts) => {
    if (signal.aborted) return;
    document.title = [...crumbs.map(([text]) => text).reverse(), 'cutcheck'].join(' · ');
    document.body.classList.remove('loading');
    signOutButton.hidden = Boolean(saved) || !sessionStorage.getItem('token');
    refill(document.getElementById('crumbs'), crumbs.map(([text, href]) => html('a', { href }, text)));
    refill(document.querySelector('main'), exitNote(), parts);
    scrollTo(0, 0);
  };
  document.body.classList.add('loading');
  try {
    const options = new URLSearchParams(parameters);
    await openScreen({ show, signal, options }, address.split('/').map(decodeURIComponent));
  } catch (error) {
    show([], error.status === 401 ? tokenForm() : errorNote(error));
  }
}

if (saved) {
  document.querySelector('.live').remove();
  // A saved page about one run opens on that run, unless the batch as a whole has more to say.
  const { runs, some, suite, queries, gate, short } = saved.digest;
  if (!location.hash && !gate && !short && !savedPart && runs === 1 && some.length && !queries.some(({ unreached }) => unreached)) {
    history.replaceState(null, '', link('runs', some[0], 'checks', suite));
  }
}
listenForKeys();
signOutButton.addEventListener('click', signOut);
addEventListener('hashchange', route);
route();
