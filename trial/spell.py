"""spell.py BINARY FAULT RATE 'SWITCHES'...: one bench for each set of switches, side by side, with a fault from second 2 to 10."""
import json, os, re, signal, struct, subprocess, sys, tempfile, threading, time
binary, fault, rate, *variants = sys.argv[1:]
kind, *size = fault.split(':'); nodes = os.environ.get('NODES', '3')
def run(variant):
    with tempfile.TemporaryDirectory(dir='/dev/shm') as d:
        knob = open(d + '/k', 'wb', buffering=0); put = lambda *v: os.pwrite(knob.fileno(), struct.pack('qq', *v), 0); put(0, 0)
        env = dict(os.environ, TMPDIR=d, SLOW_FILE=d + '/k', SLOW_WHO='/node-1/,/node-2/,/node-3/', LD_PRELOAD=os.path.abspath('slow.so'), **dict(w.split('=') for w in variant.split()))
        p = subprocess.Popen([env.get('BIN', binary), 'bench', '--nodes', nodes, '--coins', '1000000', '--rate', rate, '--seconds', '16', '--warm-up', '1', '--discard-archive', '--workload', os.environ.get('WORKLOAD', 'retail'), '--json'], env=env, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
        for line in p.stderr:
            if line.startswith('Sending'): break
        time.sleep(3); end = time.time() + 8
        pids = subprocess.run(['pgrep', '-f', d + '/.*/node-[123]/'], capture_output=True, text=True).stdout.split(); assert len(pids) >= 3, (pids, line)
        if kind == 'disk': put(*map(int, size)); time.sleep(8); put(0, 0)
        while kind == 'stop' and time.time() < end:
            for sig, ms in zip((signal.SIGSTOP, signal.SIGCONT), size):
                for pid in pids: os.kill(int(pid), sig)
                time.sleep(float(ms) / 1000)
        out, err = p.communicate()
        try: j = json.loads(out)
        except ValueError: return print(variant, err[-500:])
        json.dump(j, open('last.json', 'w')); r = j.get('runs', [j])[0]
        print(f"{fault} [{variant}]", *(f"{k}={r[k]}" for k in 'p50_ms p99_ms max_ms unanswered violations retries failovers server_cpu_us_per_payment'.split()), *(f"\n   {k} {[int(x/1000) for x in v]}" for k, v in r.get('series', {}).items() if k in ('accepted', 'backlog')), '\n   max', [round(x/1000, 1) for x in r['series']['max_ms']], flush=True)
for t in [threading.Thread(target=run, args=(v,)) for v in variants]: t.start()
