# gnuplot benchmarks/plot.gnuplot, from the repository's root, draws docs/performance.png.
set terminal pngcairo size 820,440 font "sans,11"
set output "docs/performance.png"
set datafile separator ","
set title "holiday on tessera: 145 validators on one 32-core machine, 15 s a run"
set xlabel "Bookings a second"
set ylabel "Latency, ms"
set xrange [0:52000]
set yrange [0:1300]
set grid
set key top left reverse Left
runs(commit) = sprintf("< grep ^%s benchmarks/latency.csv", commit)
plot runs("4ae3316") using 2:4 with linespoints lc "#0072b2" dt 2 pt 6 lw 2 title "4ae3316, p99", \
     runs("4ae3316") using 2:3 with linespoints lc "#0072b2" pt 7 lw 2 title "4ae3316, p50", \
     runs("29aa131") using 2:4 with linespoints lc "#d55e00" dt 2 pt 4 lw 2 title "29aa131, p99", \
     runs("29aa131") using 2:3 with linespoints lc "#d55e00" pt 5 lw 2 title "29aa131, p50", \
     211 lc "#666666" dt 3 lw 2 title "the network's floor for p50"
