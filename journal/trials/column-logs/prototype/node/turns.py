#!/usr/bin/env python3
"""Three one-core nodes with TLS and disks, on which variants take turns. Prints their CPU for a run.

turns.py LAUNCHER WORK CORES SUITE ROUNDS RUNS_A_TURN SWITCHES=RUN,RUN ..."""
import hashlib, http.client, json, os, pathlib, shutil, ssl, subprocess, sys, tarfile, time
from concurrent.futures import ThreadPoolExecutor
tool, work, cores, suite, rounds, count, *variants = sys.argv[1:]
work, cores, count, PORT = pathlib.Path(work).absolute(), cores.split(','), int(count), int(os.environ.get('PORT', 12000))
work.mkdir(); (work / 'switches').write_text('')
subprocess.run([tool, 'cluster', 'credentials', '--dir', work / 'c'], check=True, stdout=subprocess.DEVNULL)
keepers = ','.join(f'127.0.0.1:{PORT + 10 + 4 * i}' for i in range(3))
env = os.environ | {'CUTCHECK_JAVA_OPTS': f'-Xms1g -Xmx2400m -Dtrial={work}/switches -XX:+EnableDynamicAgentLoading'}
nodes = [subprocess.Popen(['taskset', '-c', cores[i], tool, 'node', '--data', work / f'n{i}', '--host', '127.0.0.1', '--port', str(PORT + i), '--keepers', keepers,
         '--keeper-port', str(PORT + 10 + 4 * i), '--credentials', work / 'c', '--cores', '1', '--session-timeout', '30'], env=env, stdout=open(work / f'{i}.log', 'w'), stderr=subprocess.STDOUT) for i in range(3)]
tls = ssl.create_default_context(cafile=work / 'c/ca.pem'); tls.check_hostname = False
token = {'Authorization': 'Bearer ' + (work / 'c/write.token').read_text().strip()}
def member(name, data):
    header = tarfile.TarInfo(name); header.size = len(data)
    return header.tobuf() + data + bytes(-len(data) % 512)
def call(node, method, path, parts=()):
    for _ in range(300):
        link = http.client.HTTPSConnection('127.0.0.1', PORT + node % 3, context=tls)
        try:
            link.request(method, path, iter(parts), token | {'Content-Length': sum(map(len, parts))})
            answer = link.getresponse(); body = answer.read()
            if answer.status < 300: return body
            if answer.status != 503: raise SystemExit(f'{method} {path}: {answer.status} {body}')
        except OSError: pass
        finally: link.close()
        time.sleep(.5)
    raise SystemExit(path + ' was never served')
def decide(n, tars):
    call(n, 'PUT', f'/v1/runs/r{n}?suite=night&batch=b', [member('note', str(n).encode()), tars[n % len(tars)]])
    verdicts = [{'status': 'running'}]
    while any(v['status'] == 'running' for v in verdicts): verdicts = json.loads(call(n + 1, 'GET', f'/v1/runs/r{n}/checks/night?wait=60'))['verdicts']
    return hashlib.sha256(repr([(v['name'], v['status'], v.get('certified'), v.get('witness')) for v in verdicts]).encode()).hexdigest()[:6]
def usage():
    fields = [pathlib.Path(f'/proc/{n.pid}/stat').read_text().split() for n in nodes]
    io = [pathlib.Path(f'/proc/{n.pid}/io').read_text().split() for n in nodes]
    return [sum(int(f[i]) for f in fields) / 100 for i in (13, 14)] + [sum(int(f[i]) for f in io) / 1e6 for i in (1, 3)]
def profile(turn, command):
    if 'PROFILES' in os.environ and turn >= len(variants) * (int(rounds) - 1):  # with async-profiler's library in LIB
        for i, n in enumerate(nodes):
            subprocess.run(['jcmd', str(n.pid), 'JVMTI.agent_load', os.environ['LIB'], f'"{command}"'.format(f'{os.environ["PROFILES"]}.{turn % len(variants)}.{i}')], stdout=subprocess.DEVNULL)
try:
    for i in range(3): call(i, 'GET', '/readyz')
    call(0, 'PUT', '/v1/suites/night', [pathlib.Path(suite).read_bytes()])
    for turn, variant in enumerate(variants * int(rounds)):
        switches, runs = variant.split('=')
        (work / 'switches').write_text(switches)
        tars = [b''.join(member(log.name, log.read_bytes()) for log in sorted(pathlib.Path(run).glob('*.zst'))) + bytes(1024) for run in runs.split(',')]
        profile(turn, 'start,event=cpu,interval=2ms,jstackdepth=512')
        names, before = range(turn * count, (turn + 1) * count), usage()
        verdicts = set(ThreadPoolExecutor(6).map(lambda n: decide(n, tars), names))
        time.sleep(1)  # for the third copies
        user, system, read, written = [(b - a) / count for a, b in zip(before, usage())]
        print(f'{variant:46} {user + system:5.2f} s a run ({system:.2f} kernel), {read:.0f} MB read, {written:.0f} written; verdicts', *sorted(verdicts), flush=True)
        profile(turn, 'stop,collapsed,file={}')
        for n in names: call(n, 'DELETE', f'/v1/runs/r{n}')
        for _ in range(60):
            if int(subprocess.run(['du', '-sm', work], capture_output=True, text=True).stdout.split()[0]) < 1000: break
            time.sleep(1)
        else: raise SystemExit('the disk was not freed')
finally:
    for n in nodes: n.kill(); n.wait()
    shutil.rmtree(work)
