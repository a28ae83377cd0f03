#!/bin/bash
# A probe of team leaders. Run it in a checkout, beside one named "candidate".
export TMPDIR=/dev/shm; chaos=../candidate/target/release/tollgate-chaos; own=$PWD/target/release/tollgate
show() { tail -1 | python3 -c "
import json,re,sys
try: r=json.load(sys.stdin)
except Exception: print('no figures'); sys.exit()
print(*(f\"{k.replace('_slowest_s','').replace('_per_s','').replace('_percent','')}={round(v,2) if isinstance(v,float) else v}\".replace(' ','') for k,v in r.items() if re.fullmatch(sys.argv[1],k)))" "$1"; }
timeout 170 $chaos --binary $own --json --scenario zone-at-peak --seconds 8 --capacity 150000 --coins 2000000 2>/tmp/err | show 'violations|.*_slowest_s|p99_back.*|calm.*|p50_ms|p99_ms_each_second'
grep -a "VIOL\|rror" /tmp/err | head -2 | cut -c1-200
bench() { timeout 100 $own bench --json --set cores=2 "$@" 2>/dev/null | show 'p50_ms|p99_ms|violations|packets_per_payment|server_cpu_us_per_payment'; }
bench --nodes 9 --coins 200000 --rate 5000 --seconds 6
if [[ $PWD == */candidate ]]; then
  echo x >> /tmp/runs; n=$(wc -l < /tmp/runs); nodes=$((n == 1 ? 54 : n == 2 ? 108 : 216))
  timeout 200 $chaos --json --scenario thousand --nodes $nodes --set mesh.routing=auto --seconds 0 --rate 10000 --coins 200000 2>/tmp/err | show 'violations|nodes|formed_s|.*packets.*|.*cpu.*|p50_ms|slowest_ms|recovery_s'
  tail -1 /tmp/err | cut -c1-200
fi
rm -rf /dev/shm/tollgate-*
