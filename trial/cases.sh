n=$(($(cat ../n 2>/dev/null || echo 0)+1)); echo $n >../n
r(){ python3 trial/run.py $1 3 ../candidate/target/release/tollgate bench --nodes 6 "${@:2}"; }
J="--coins 20000000 --rate 150000 --seconds 60"
apart(){ mkdir -p /dev/shm/s/{a,b}; r "$@" --stores /dev/shm/s/a /dev/shm/s/b; rm -rf /dev/shm/s; }
case $n in
1) grep -c avx512ifma /proc/cpuinfo; r low --coins 1000000 --rate 5000 --seconds 9;;
2) r main $J;;
3) TG_YIELD=1 r yield $J --set spool_memory=128MiB;;
4) apart apart --coins 20000000 --rate 150000 --seconds 90;;
5) r 100M --coins 100000000 --rate 50000 --seconds 30;;
6) r low --coins 1000000 --rate 5000 --seconds 9;;
esac
