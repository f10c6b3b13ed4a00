# gnuplot benchmarks/plot.gnuplot, from the repository's root, draws journal/figures-of-0.1.0.png.
set terminal pngcairo size 820,440 font "sans,11"
set output "journal/figures-of-0.1.0.png"
set datafile separator ","
set title "holiday on tessera: 145 validators on one 32-core machine"
set xlabel "Bookings a second"
set ylabel "Latency, ms"
set xrange [0:58000]
set yrange [0:1300]
set grid
set key top left reverse Left
plot "benchmarks/latency.csv" skip 1 using 1:3 with linespoints lc "#d55e00" pt 6 lw 2 title "p99", \
     "" skip 1 using 1:2 with linespoints lc "#0072b2" pt 7 lw 2 title "p50", \
     266 lc "#d55e00" dt 3 lw 2 title "the network's floor for p99", \
     211 lc "#0072b2" dt 3 lw 2 title "the network's floor for p50"
