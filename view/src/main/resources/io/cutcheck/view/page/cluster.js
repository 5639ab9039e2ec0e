// The nodes, the copies, the queues, the waits and the searches that are running.
import { poll, load } from 'page/api.js';
import { html, link, number, refresh, table, tile } from 'page/dom.js';
import { runChips } from 'page/home.js';
import { badge } from 'page/status.js';

const size = (bytes) =>
  bytes >= 2 ** 30 ? `${(bytes / 2 ** 30).toFixed(1)} GiB` : `${(bytes / 2 ** 20).toFixed(1)} MiB`;

function nodeRow(node) {
  const state = !node.answers ? badge('failed', 'no answer')
    : !node.ready ? badge('running', 'catching up')
      : node.warm || !node.stages ? badge('passed', 'ready') : badge('running', 'warming up');
  const role = node.leader ? 'ZooKeeper leader' : node.keeper && 'ZooKeeper server';
  const figures = !node.answers ? Array(7).fill('') : [
    ...[node.cores, node.running, Math.max(0, node.jobs - node.running), node.runs].map(number),
    size(node.bytes), size(node.free_bytes),
    node.damaged > 0 && badge('warned', `${number(node.damaged)} bad copies found`)];
  return [html('b', { title: node.url }, node.id), state, role, node.zone, ...figures];
}

function searchRow(node, check) {
  const [run, name] = check.split(',');
  const adHoc = name.startsWith('+');
  const href = adHoc ? link('runs', run, 'queries', name.slice(1)) : link('runs', run, 'checks', name);
  return [html('a', { href }, run), adHoc ? 'an ad-hoc query' : name, node.id];
}

const STAGES = {
  receiving: 'Receiving the tar', storing: 'Storing', waiting_to_validate: 'Waiting for the validation, in a plain upload',
  waiting_to_check: 'Waiting for a core', validating: 'Validating', reloading: 'Reading it again', checking: 'Checking',
  publishing: 'Publishing the verdicts',
};

/** One stage over all nodes, with the node on which it took longest. */
function stageRows(nodes) {
  const seconds = (value) => `${value.toFixed(1)} s`;
  const all = nodes.flatMap((node) => (node.stages ?? []).map((times) => ({ ...times, node: node.id })));
  return Object.entries(STAGES).flatMap(([stage, title]) => {
    const times = all.filter((one) => one.stage === stage).toSorted((a, b) => b.longest_seconds - a.longest_seconds);
    const runs = times.reduce((sum, one) => sum + one.runs, 0);
    const total = times.reduce((sum, one) => sum + one.runs * one.mean_seconds, 0);
    return runs ? [[title, number(runs), seconds(total / runs), seconds(times[0].longest_seconds), times[0].node]] : [];
  });
}

export async function clusterScreen({ show, signal }) {
  const body = html('div');
  await poll(signal, async () => {
    const { nodes, departed, workers, runs, jobs, alarms, replicas } = await load('/v1/cluster', { signal });
    const ready = nodes.filter((node) => node.ready).length;
    const searches = nodes.flatMap((node) => (node.searches ?? []).map((one) => searchRow(node, one)));
    const stages = stageRows(nodes);
    refresh(body,
      alarms.map((alarm) => html('p.note.failed', `Alarm: ${alarm}`)),
      html('div.tiles', tile(ready, 'nodes ready', 'passed'),
        tile(nodes.length - ready + departed.length, 'gone or not ready', 'failed'),
        tile(workers, 'workers', 'passed'),
        tile(runs, 'stored runs'),
        tile(Math.min(runs, replicas.under_replicated), `runs short of copies (${replicas.wanted} wanted)`, 'warned'),
        tile(jobs, 'checks queued or running', 'running')),
      // The catalog's own copies count as one run more.
      replicas.under_replicated > runs && html('p.note.warned', 'The catalog is short of a copy.'),
      departed.length > 0 && html('p.note.warned', `Gone: ${departed.join(', ')}`),
      replicas.examples.length > 0 && html('p.note.warned', 'Short of copies: ',
        runChips(replicas.examples, (run) => link('runs', run))),
      html('h2', 'Where the last uploads spent their time'),
      stages.length ? table(['Stage', 'Runs', 'Mean', 'Longest', 'On'], stages) : html('p.quiet', 'None yet.'),
      html('h2', 'Long searches'),
      searches.length ? table(['Run', 'Suite', 'Owner'], searches) : html('p.quiet', 'None now.'),
      html('h2', 'Nodes'),
      table(['Node', 'State', 'Role', 'Zone', 'Cores', 'Running', 'Queued', 'Runs or packs', 'Stored', 'Free', 'Disk'],
        nodes.toSorted((a, b) => a.ready - b.ready).map(nodeRow)));
    // Each look asks every node.
    return Math.max(2, nodes.length / 50);
  });
  show([['cluster', link('cluster')]], html('h1', 'Cluster'), body);
}
