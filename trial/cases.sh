n=$(($(cat ../n 2>/dev/null || echo 0)+1)); echo $n >../n
r(){ python3 trial/run.py $1-$2 3 ../candidate/target/release/tollgate bench --nodes 6 --coins 20000000 --seconds 60 --rate ${1}000 --set checkpoint_after=${2}MiB; }
case $n in
1) grep -c avx512ifma /proc/cpuinfo; r 200 96;;
2) TG_NO_SPARE=1 r 200 96;;
3) TG_ANY_TIME=1 r 200 96; r 200 128;;
4) r 270 96;;
5) r 150 192;;
6) r 150 96; python3 trial/phases.py | awk 'NR%2';;
esac
