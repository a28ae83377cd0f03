n=$(($(cat ../n 2>/dev/null || echo 0)+1)); echo $n >../n
c=(x kinds churn over kinds paced new); echo ${c[n]}; python3 trial/spell.py ${c[n]}
[ $n = 2 ] && { grep -c avx512ifma /proc/cpuinfo; df -h .; cat /sys/block/vda/queue/{scheduler,rotational}; }; true
