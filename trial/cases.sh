n=$(($(cat ../n 2>/dev/null || echo 0)+1)); echo $n >../n
r(){ python3 trial/run.py $1 $2 ${B:-.}/target/release/tollgate bench --nodes 6 "${@:3}"; }
J="--coins 20000000 --rate 200000 --seconds 44"
case $n in
1) grep -c avx512ifma /proc/cpuinfo; findmnt -no FSTYPE,OPTIONS -T .; python3 trial/disk.py; TG_BLANKS=1 TG_DELETE=1 TG_FREE=1 r old 2 $J;;
2) r new 1 $J;;
3) TG_BLANKS=1 TG_FREE=1 r keep 1 $J;;
4) TG_BLANKS=1 TG_DELETE=1 r gentle 1 $J;;
5) r new 2 --coins 20000000 --rate 270000 --seconds 44;;
6) export TMPDIR=/dev/shm/t; J="--coins 5000000 --rate 250000 --seconds 7 --discard-archive"
 for i in 1 2; do r base 0 $J; B=../start r thin 0 $J; MIMALLOC_PURGE_DELAY=-1 r nopurge 0 $J; done;;
esac
