# Odd turns run in this build's checkout, and even ones in the release's.
n=$(($(cat ../n 2>/dev/null || echo 0)+1)); echo $n >../n
r(){ python3 ../start/trial/run.py $1 $2 timeout 290 target/release/tollgate bench --nodes 6 "${@:3}"; }
at(){ echo --coins 20000000 --rate $1 --seconds ${2:-60}; }
held(){ grep -q '"held":true' o.json; }
minio(){
D=/dev/shm/minio; mkdir -p $D/one $D/two
export AWS_ENDPOINT=http://127.0.0.1:19483 AWS_ALLOW_HTTP=true AWS_ACCESS_KEY_ID=dummyuser AWS_SECRET_ACCESS_KEY=dummysecret AWS_REGION=us-east-1
MINIO_UPDATE=off MINIO_BROWSER=off MINIO_ROOT_USER=dummyuser MINIO_ROOT_PASSWORD=dummysecret ../minio/bin/minio server --quiet --address 127.0.0.1:19483 $D >m 2>&1 & M=$!
sleep 3; r minio40 5 $(at 150000) --stores s3://one/l s3://two/l --store-latency-ms 40; kill $M; wait $M; rm -rf $D; }
case $n in
[1-6]) r main 4 $(at 150000); r low 0 --coins 1000000 --rate 5000 --seconds 15;;
7) r delay40 5 $(at 150000) --store-latency-ms 40; minio;;
9) r main 5 $(at 150000); r main 5 $(at 150000);;
11) r 200k 10 $(at 200000); r 250k 10 $(at 250000); held && r 300k 10 $(at 300000);;
13) r 100M 3 --coins 100000000 --rate 50000 --seconds 30;;
15) for i in 1 2 3; do SPELL=1 r spell 5 $(at 150000 30) | grep -v '^flush\|^w \|^cores\|^log_s'; done;;
esac; true
