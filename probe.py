# Runs waves of benchmarks, one after another. Usage: probe.py WAVE...; a wave is "nodes,rate[,ENV=V...]/..."
import sys, os, subprocess, json, time, re, collections, threading
def threads(pid):
    out = collections.Counter()
    for kid in subprocess.run(['pgrep','-P',str(pid)],capture_output=True,text=True).stdout.split():
        try:
            w = 'witness' in open(f'/proc/{kid}/cmdline').read().split('\0')[1]
            for t in os.listdir(f'/proc/{kid}/task'):
                name = 'wit' if w else re.sub(r'[-_]?\d+$','',open(f'/proc/{kid}/task/{t}/comm').read().strip())[:5]
                out[name] += int(open(f'/proc/{kid}/task/{t}/schedstat').read().split()[0])
        except (OSError, IndexError): pass
    return out
def run(spec, seat, res):
    nodes, rate, *env = spec.split(',')
    env = dict(it.split('=') for it in env)
    cpus = sorted(os.sched_getaffinity(0))[10*seat:10*seat+10]
    cmd = f"target/release/tollgate bench --nodes {nodes} --set cores=2 --rate {rate} --coins 1000000 --keep --seconds 6 --workload {env.get('W','retail')} --json".split()
    os.makedirs('/dev/shm/mesh/p', exist_ok=True)
    p = subprocess.Popen(cmd, env={**os.environ,'TMPDIR':'/dev/shm/mesh/p',**env}, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    th, last = '', ''
    for line in p.stdout:
        last = line
        if line.startswith('Sending'):
            time.sleep(4); a, t = threads(p.pid), time.time(); time.sleep(4); b = threads(p.pid); t = time.time()-t
            th = ' '.join(f'{k}{v/1e3/t/int(rate):.0f}' for k,v in (b-a).most_common(5))
    try:
        j = json.loads(last); m = j['traces']['median']['ms']
        tr = '/'.join(f'{m[k]:.1f}' for k in 'client admission signatures claim_hop claim_queue commit_hop commit_queue'.split())
        res[seat] = f"{spec}: {j['server_cpu_us_per_payment']:.1f}us p50 {j['p50_ms']:.1f} p99 {j['p99_ms']:.0f} pk {j['packets_per_payment']:.2f} bad {j['violations']+j['unanswered']+(not j['audited'])} {th} {tr}"
    except Exception: res[seat] = f'{spec}: {last[:100]}'
    p.wait()
    res[seat] += ' ho/busy ' + subprocess.getoutput("for w in 'to a quicker node' is_busy=true; do grep -r --include=*.log -h \"$w\" /dev/shm/mesh/p | wc -l; done; rm -rf /dev/shm/mesh/p").replace('\n','/')
for wave in sys.argv[1:]:
    res = {}
    ts = [threading.Thread(target=run, args=(s,i,res)) for i,s in enumerate(wave.split('/'))]
    [t.start() for t in ts]; [t.join() for t in ts]
    print('\n'.join(res[i] for i in sorted(res)), flush=True)
