n=$(($(cat ../n 2>/dev/null || echo 0)+1)); echo $n >../n
r(){ python3 trial/run.py $1 3 ../candidate/target/release/tollgate bench --nodes 6 "${@:2}"; }
J="--coins 20000000 --rate 150000 --seconds 39"
case $n in
1) r base $J;;
2) TG_REPLAY=256 TG_KEEP=99 r small $J;;
3) r base $J;;
4) TG_ONE_SYNC=1 r onesync $J;;
5) TG_GATE=128 r gate $J;;
6) TG_REPLAY=256 TG_KEEP=99 TG_GATE=128 r all --coins 20000000 --rate 220000 --seconds 39;;
esac
