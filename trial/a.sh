n=$(($(cat ../n 2>/dev/null || echo 0)+1)); echo $n >../n
r(){ SPELL=1 python3 trial/run.py $1 3 ../candidate/target/release/tollgate bench --nodes 6 --coins 20000000 --rate 150000 --seconds ${2:-21}; }
case $n in
1) r step64 60;;
2|5) TG_STEP=32 r step32;;
3|6) r step64;;
4) TG_NO_TURNS=1 r noturns;;
esac
