n=$(($(cat ../n 2>/dev/null || echo 0)+1)); echo $n >../n
r(){ python3 trial/run.py $1 3 ../candidate/target/release/tollgate bench --nodes 6 "${@:2}"; }
J="--coins 20000000 --rate 150000 --seconds 33"
case $n in
1) SPELL=1 r new $J;;
2) SPELL=1 TG_REPLAY=512 TG_PLAIN=1 TG_ANY_TIME=1 r old $J;;
3) SPELL=1 r new $J;;
4) SPELL=1 TG_GATE=128 r gate $J;;
5) SPELL=1 TG_GATE=128 TG_SPARE=1 TG_GENTLE=1 r spare $J;;
6) TG_GENTLE=1 r 100M --coins 100000000 --rate 50000 --seconds 30;;
esac
