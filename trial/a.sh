n=$(($(cat ../n 2>/dev/null || echo 0)+1)); echo $n >../n
r(){ python3 trial/run.py $1 3 ../candidate/target/release/tollgate bench --nodes 6 "${@:2}"; }
J="--coins 20000000 --rate 150000 --seconds 33"
case $n in
1) SPELL=1 r new --coins 20000000 --rate 150000 --seconds 60;;
2) SPELL=1 r new $J;;
3) SPELL=1 TG_NO_TURNS=1 r noturns $J;;
4) SPELL=1 TG_STEP=64 r step64 $J;;
5) SPELL=1 r new $J;;
6) r 100M --coins 100000000 --rate 50000 --seconds 30;;
esac
