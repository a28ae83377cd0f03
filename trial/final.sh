n=$(($(cat ../n 2>/dev/null || echo 0)+1)); echo $n >../n
export TMPDIR=$PWD/t
st(){ awk '/^cpu /{print $9}' /proc/stat; }
r(){ name=$1; shift; mkdir -p t; s=$SECONDS; a=$(st); timeout 290 target/release/tollgate bench --json --nodes 6 "$@" >o 2>e; echo -n "$name rc=$? steal_percent_of_a_core=$((($(st)-a)/(SECONDS-s))) "; tail -1 o | python3 -c '
import json,sys
j=json.load(sys.stdin);p=j["series"]["p99_ms"]
print(*[round(v,1) if type(v)==float else v for v in map(j.get,"accepted_per_s p50_ms p99_ms worst_10s_p99_ms server_cpu_us_per_payment reference_verify_us memory_bytes_per_coin disk_bytes_per_payment generator_worst_lag_ms unanswered violations".split())],sep=",")
print(*[round(x) for x in p])' 2>/dev/null || tail -c 600 e; rm -rf t; }
J="--coins 20000000 --rate 150000 --seconds 60"
minio(){
D=/dev/shm/minio; mkdir -p $D/one $D/two
export AWS_ENDPOINT=http://127.0.0.1:19483 AWS_ALLOW_HTTP=true AWS_ACCESS_KEY_ID=dummyuser AWS_SECRET_ACCESS_KEY=dummysecret AWS_REGION=us-east-1
MINIO_UPDATE=off MINIO_BROWSER=off MINIO_ROOT_USER=dummyuser MINIO_ROOT_PASSWORD=dummysecret ../minio/bin/minio server --quiet --address 127.0.0.1:19483 $D >m 2>&1 & M=$!
sleep 3; r minio40 $J --stores s3://one/l s3://two/l --store-latency-ms 40; kill $M; wait $M; rm -rf $D; }
r main $J
r low --coins 1000000 --rate 5000 --seconds 15
case $n in
1) grep -c avx512ifma /proc/cpuinfo || true;;
2) r delay40 $J --store-latency-ms 40; minio;;
4) r 250k --coins 20000000 --rate 250000 --seconds 60; r 200k --coins 20000000 --rate 200000 --seconds 60;;
6) r 100M --coins 100000000 --rate 50000 --seconds 30;;
esac
