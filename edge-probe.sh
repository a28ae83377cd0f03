#!/bin/bash
# Probes of six nodes on one machine. Run it in a checkout that has a release build.
b=target/release/tollgate; me=$(basename "$PWD"); n=$(($(cat /tmp/n-$me 2>/dev/null || echo 0) + 1)); echo $n >/tmp/n-$me
if grep -q avx512ifma /proc/cpuinfo; then lo=450000 hi=620000 disk=300000; else lo=230000 hi=320000 disk=180000; fi
# run LABEL DIR ENV ARGS
run() {
  l=$1; d=$(mktemp -d -p "$2"); e=$3; shift 3; : >/tmp/o
  env TMPDIR=$d $e timeout 60 $b bench --warm-up 2 --json "$@" >/tmp/o 2>&1 & p=$!
  until grep -q Sending /tmp/o; do kill -0 $p 2>/dev/null || break; sleep .2; done
  pids=$(pgrep -P "$(pgrep -P $p)")
  sw() { cat /proc/uptime; for q in $pids; do for k in /proc/$q/task/*; do read -r c <$k/comm; read -r s <$k/schedstat; echo "$k $c $s"; done; done 2>/dev/null; }
  sleep 3; sw >/tmp/a; sleep 2.5; sw >/tmp/b; wait $p
  echo -n "$l $e: "; tail -1 /tmp/o | jq -j '[.rate/1000,.accepted_per_s/1000,.p50_ms,.p99_ms,.server_cpu_us_per_payment,.violations]|map(.*10|round/10|tostring)|join(" ")' 2>/dev/null
  [ "$l" = L ] || { awk 'FNR==1{t=$1-t;next} NR==FNR{r[$1]=$3;w[$1]=$4;next} ($1 in r){c=substr($2,1,3);R[c]+=$3-r[$1];W[c]+=$4-w[$1]} END{for(c in R) if(R[c]>.4e9*t) printf " %s%.1f/%.1f",c,R[c]/1e9/t,W[c]/1e9/t}' /tmp/a /tmp/b
  tail -1 /tmp/o | jq -j '" g\(.generator_cores*10|round/10) "+([.traces.slowest.ms|to_entries|sort_by(-.value)[:3][]|"\(.key[:10])\(.value|round)"]|join(","))' 2>/dev/null; }
  echo; for q in $pids; do kill -9 $q 2>/dev/null; done; rm -rf "$d"
}
L() { run L /tmp "$*" --rate 5000 --seconds 5 --coins 300000; }
C() { l=$1 e=$2 r=$3; shift 3; run "$l" /dev/shm "$e" --rate "$r" --seconds 5 --coins 6000000 "$@"; }
D() { run D /tmp "" --rate $disk --seconds 15 --coins 6000000; }
L; D
if [ "$me" = start ]; then C C "" $((n == 2 ? hi : lo)); exit; fi
L TG_HASTE=2.5 TG_GAP=0.3 TG_NEAR=0.3
C C "" $hi
case $n in
1) L TG_HASTE=2.5; L TG_HASTE=4 TG_GAP=0.3 TG_NEAR=0; C C "" $lo; C l3 "" $hi --set lanes=3 --set signature_threads=3;;
2) L TG_GAP=0 TG_NEAR=0; L TG_HASTE=2 TG_ENTRY=8 TG_GAP=0.3 TG_NEAR=0; C s3 "" $hi --set signature_threads=3; C C "TG_BIG=2 TG_GAP=2" $hi;;
*) L TG_HASTE=2 TG_GAP=0 TG_NEAR=0; L TG_HASTE=8 TG_GAP=0 TG_NEAR=0; C C TG_HASTE=2.5 $lo; C sh12 "" $hi --shards 12 --set api_threads=1;;
esac
