"""Usage: hold.py CUTCHECK, beside simx, kv.toml and suites/. Repeats, with its holds, each run that fails only in another schedule."""
import glob, json, shutil, subprocess, sys


def check(folder, *more):
    out = subprocess.run([sys.argv[1], 'check', *glob.glob(folder + '/*'), '--suite', 'kv.toml', '--only', 'linearizable*', '--json', *more], capture_output=True, text=True).stdout
    return {r['run']: {v['name']: v for v in r['verdicts']} for r in map(json.loads, out.splitlines())}


def simulate(*more):
    subprocess.run(['./simx', '-unique', '-bugs', 'stale_read', *more], capture_output=True, check=True)


simulate('-n', '100', '-out', 'runs')
first = check('runs', '--proofs')
only = {run: v['linearizable_in_every_schedule']['witness'].get('holds', []) for run, v in first.items()
        if v['linearizable']['status'] != 'held' and v['linearizable_in_every_schedule']['status'] == 'held'}
print(sum(v['linearizable']['status'] == 'held' for v in first.values()), 'fail;', len(only), 'only in another schedule:', sorted([h['by'] for h in holds] for holds in only.values()))
for name, by in ('the holds', lambda by: by), ('0 ms', lambda by: 0), ('half', lambda by: by // 2), ('10 ms more', lambda by: by + 10):
    shutil.rmtree('held', ignore_errors=True)
    for run, holds in only.items():
        simulate('-seed', run[5:], '-out', 'held', '-hold', ','.join(f"{h['process']}:{h['event']}:{by(h['by'])}" for h in holds))
    reasons = {run: ' '.join(v['linearizable']['reason']['sentences']) for run, v in check('held').items() if v['linearizable']['status'] == 'held'}
    same = [run for run, text in reasons.items() if any(f"({h['file']}:{h['line']})" in text for h in only[run])]
    print(name, len(reasons), 'fail; at the held call', len(same), sorted(same), flush=True)
