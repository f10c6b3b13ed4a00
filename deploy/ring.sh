#!/usr/bin/env bash
# Prints a network of ledgers in a ring, each sharing its heaviest validators with its two neighbours.
# Add a host column, and give the result to generate.sh.
set -euo pipefail
[[ $# == 3 && "$1 $2" =~ ^[1-9][0-9]*\ [1-9][0-9]$ ]] || {
    echo "usage: ring.sh VALIDATORS LEDGERS REGION,...    (10 to 99 ledgers)" >&2
    exit 2
}
awk -v validators="$1" -v ledgers="$2" -v regions="$3" 'BEGIN {
    count = split(regions, region, ",")
    printf "name,region"
    for (l = 0; l < ledgers; l++) printf ",l%02d", l
    for (v = 0; v < validators; v++) {
        home = v % ledgers; rank = int(v / ledgers)
        # The first two in each region are shared. As in the reference network, weights fall off with rank.
        shared = rank < 2 * count
        weight = int(2000 / (rank + 3))
        printf "\nv%04d,%s", v, region[rank % count + 1]
        for (l = 0; l < ledgers; l++) printf ",%d", (l == home || (shared && l == (home + 1) % ledgers)) * weight
    }
    print ""
}'
