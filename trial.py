#!/usr/bin/env python3
"""trial.py BINARY JOB...: a job is settings and flags of `bench`. SLOW=n halves n nodes' speed; FREEZE=n stops n for 4 s."""
import json, os, signal, subprocess, sys, threading, time

def nodes(parent):
    out = subprocess.run(['ps', '-o', 'pid=,args=', '--ppid', str(parent)], capture_output=True, text=True).stdout
    return [int(l.split()[0]) for l in out.splitlines() if 'witness' not in l and ' node ' in l]

def harm(p, env, done):
    def send(pids, s):
        for pid in pids:
            try: os.kill(pid, s)
            except ProcessLookupError: done.set()
    if 'FREEZE' in env:
        pids = nodes(p.pid)[1::3][:int(env['FREEZE'])]
        time.sleep(7); send(pids, signal.SIGSTOP); time.sleep(4); send(pids, signal.SIGCONT)
    if 'SLOW' in env:
        pids = nodes(p.pid)[4::7][:int(env['SLOW'])]
        while not done.is_set():
            send(pids, signal.SIGSTOP); time.sleep(.02); send(pids, signal.SIGCONT); time.sleep(.02)

for job in sys.argv[2:]:
    w = job.split(); env = dict(os.environ)
    while '=' in w[0]: k, x = w.pop(0).split('='); env[k] = x
    rate, seconds, *w = w
    p = subprocess.Popen([sys.argv[1], 'bench', '--json', '--coins', '2000000', '--rate', rate + '000', '--seconds', seconds] + w, env=env, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    done = threading.Event(); line = ''
    for line in p.stdout:
        if line.startswith('Imported'): threading.Thread(target=harm, args=(p, env, done)).start()
        if 'audit' in line: done.set()
    done.set(); p.wait()
    try:
        j = json.loads(line); t = (j['traces'] or {})
        ms = lambda a, b: round(t.get(a, {}).get('ms', {}).get(b, 0), 1)
        print(job[:46], '|', round(j['accepted_per_s'] / 1e3), *[round(j[k] or 0, 1) for k in ('p50_ms', 'p99_ms', 'max_ms', 'server_cpu_us_per_payment')], 'gen', round(j['generator_cores'], 2), 'lag', round(j['generator_worst_lag_ms']), 'cl', ms('median', 'client'), ms('slowest', 'client'), 'hop', ms('median', 'commit_hop'), 'bad', j['violations'], flush=True)
        if 'FREEZE' in env: print([round(x) for x in j['series']['max_ms']], [round(x) for x in j['series']['p99_ms']], j['retries'], j['failovers'])
    except Exception as e: print(job, e, line[-150:])
