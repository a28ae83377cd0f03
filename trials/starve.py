#!/usr/bin/env python3
"""starve.py BINARY team|follower|return RATE [rules that are off]
27 nodes on loopback. `team` and `follower` kill a zone, and then stop and continue two nodes of a team, or only its follower, in
cycles of 20 ms. Each reads that as stolen time. `return` freezes a zone, and kills another just after the thaw."""
import json, os, random, re, shutil, signal, subprocess, sys, tempfile, threading, time, urllib.request
BIN, MODE, RATE = sys.argv[1], sys.argv[2], int(sys.argv[3])
OFF, N, RUNS = "".join(sys.argv[4:]), int(os.environ.get("N", 27)), float(os.environ.get("RUNS", .3))
D, net, procs = tempfile.mkdtemp(prefix="starve-", dir="/dev/shm"), f"127.{random.randint(2,250)}.{random.randint(2,250)}", []
os.nice(-8)
def spawn(*a, out=subprocess.PIPE, **env):
    procs.append(subprocess.Popen([BIN, *map(str, a)], cwd=D, stdout=out, stderr=out, text=True, env={**os.environ, "TG_OFF": OFF, **env}))
    return procs[-1]
def finish(p):
    o, e = p.communicate()
    if p.returncode: print("FAILED", e[-600:])
    return o
direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
get = lambda i, path: direct.open(urls[i] + path, timeout=5).read().decode()
def accepted(i):
    return sum(float(l.split()[-1]) for l in get(i, "/metrics").splitlines() if 'request="submit"' in l and "accepted" in l)
def cpu(i):
    t = {}
    for k in os.listdir(f"/proc/{nodes[i].pid}/task"):
        try: n = re.sub(r"-?\d+$", "", open(f"/proc/{nodes[i].pid}/task/{k}/comm").read().strip()); t[n] = t.get(n, 0) + int(open(f"/proc/{nodes[i].pid}/task/{k}/schedstat").read().split()[0]) / 1e9
        except OSError: pass
    return t
def starve(i, until):
    busy = stolen = 0
    while time.time() < until:
        c = random.uniform(.01, .03)
        nodes[i].send_signal(signal.SIGSTOP); time.sleep(c * (1 - RUNS)); nodes[i].send_signal(signal.SIGCONT); time.sleep(c * RUNS)
        busy += 200 * c * RUNS; stolen += 200 * c * (1 - RUNS)
        open(f"{D}/s{i}.new", "w").write(f"cpu {int(busy)} 0 0 0 0 0 0 {int(stolen)}\n"); os.rename(f"{D}/s{i}.new", f"{D}/s{i}")
    os.remove(f"{D}/s{i}")
try:
    text = "secure = false\n"
    members = [("nodes", f"node-{i}", i, 7300) for i in range(N)] + [("witnesses", f"witness-{i}", i, 7302) for i in range(3)]
    for table, name, i, port in members:
        api, peer = f"{net}.{i+1}:{port}", f"{net}.{i+1}:{port+1}"
        text += f'[[{table}]]\nname="{name}"\nzone="zone-{i%3}"\napi_listen="{api}"\npeer_listen="{peer}"\npeer_address="{peer}"\n'
    open(f"{D}/cluster.toml", "w").write(text)
    finish(spawn("init", "--from", "cluster.toml", "--out", "c"))
    nodes = [spawn("node", "--config", f"c/{name}/node.toml", "--set=cores=2", "--set=mesh.routing=" + ("grid" if N > 9 else "auto"), "--set=lane_priority=5", out=open(f"{D}/{name}.log", "w"), TG_STAT=f"{D}/s{i}") for _, name, i, _ in members]
    urls = [f"http://{net}.{i+1}:7300" for i in range(N)]
    for i in range(N):
        for _ in range(600):
            try:
                if "tollgate_ready 1" in get(i, "/metrics"): break
            except OSError: pass
            time.sleep(.1)
    zone = lambda z, sig: [p.send_signal(sig) for p, m in zip(nodes, members) if m[2] % 3 == z]
    args = ["bench", "--endpoints", ",".join(f"{u}#zone-{i%3}" for i, u in enumerate(urls)), "--admin-dir", "c/admin", "--worthless-ledger", json.load(open(f"{D}/c/admin/ledger.json"))["id"],
            "--seed", 1, "--coins", 300000, "--import-expiry", int(time.time()) + 3000, "--workload", os.environ.get("W", "gateways")]
    finish(spawn(*args, "--import-only"))
    if MODE != "return": zone(2, signal.SIGKILL)
    start = int(time.time()) + 4
    load = spawn(*args, "--skip-import", "--rate", RATE, "--threads", 1 if MODE == "return" else 2, "--json", "--start-at", start, "--warm-up", 3, "--seconds", 24 if MODE == "return" else 12, "--pause", 10)
    at = lambda s: time.sleep(max(0, start + 3 + s - time.time()))
    if MODE == "return":
        at(1); last = [sum(accepted(i) for i in range(z, N, 3)) for z in (2, 0)]; zone(2, signal.SIGSTOP); at(16); zone(2, signal.SIGCONT)
        threads = [threading.Thread(target=starve, args=(i, start + 3 + 22)) for i in range(2, N, 3)]; [t.start() for t in threads]
        at(16.2); last[1] = sum(accepted(i) for i in range(0, N, 3)); zone(1, signal.SIGKILL); took = []
        for s in range(1, 13):
            at(16.2 + s / 2); now = [sum(accepted(i) for i in range(z, N, 3)) for z in (2, 0)]
            lag = [max([0] + [int(float(l.split()[-1])) for l in get(i, "/metrics").splitlines() if re.match(r"tollgate_\w*_lag_entries", l)]) for i in range(2, N, 3)]
            took.append(f"{now[0]-last[0]:.0f}/{now[1]-last[1]:.0f}[{min(lag)}-{max(lag)}]"); last = now
        print("  accepted at returning/other nodes [lag], in halves of a second:", *took); [t.join() for t in threads]
    else:
        at(1); team = [3, 4]; a = {i: accepted(i) for i in team}; c = {i: cpu(i) for i in team}; at(3)
        def show(seconds):
            for i in team:
                a2, c2 = accepted(i), cpu(i)
                print(f"  node-{i}: {(a2-a[i])/seconds:.0f}/s", {k: round((v - c[i].get(k, 0)) / seconds, 2) for k, v in c2.items() if v - c[i].get(k, 0) > .01 * seconds}, end="")
                a[i], c[i] = a2, c2
            print()
        victims = team if MODE == "team" else [min(team, key=lambda i: cpu(i)["lane"] - c[i]["lane"])]
        show(2)
        threads = [threading.Thread(target=starve, args=(i, start + 15)) for i in victims]; [t.start() for t in threads]
        at(4); show(1); at(6); show(2); at(11); show(5); [t.join() for t in threads]
    r = json.loads(finish(load))
    print(MODE, "off:", OFF, {k: r[k] for k in r if k in ("accepted_per_s", "p50_ms", "p99_ms", "max_ms", "retries", "violations", "generator_worst_lag_ms")}, "load", os.getloadavg()[0])
    print("  p99", *(round(x) for x in r["series"]["p99_ms"]))
finally:
    for p in procs: p.kill(); p.wait()
    if os.environ.get("KEEP"): subprocess.run(f"rm -rf {os.environ['KEEP']}; mkdir {os.environ['KEEP']}; cp {D}/*.log {os.environ['KEEP']}", shell=True)
    shutil.rmtree(D)
