#!/usr/bin/env bash
# Runs 30 hosts on 127.0.0.1 to 127.0.0.30:  loopback.sh NETWORK.csv FLAGS...
set -eu
probe=${PROBE:-$(dirname "$0")/target/release/path-probe}
dir=$(mktemp -d)
trap 'rm -r "$dir"' EXIT
regions=(us-east eu-west us-west eu-central ap-northeast)
awk -F, -v regions="${regions[*]}" 'BEGIN { for (i = split(regions, names, " "); i; i--) first[names[i]] = 5 * i - 4 }
    { print $0 "," (NR == 1 ? "host" : "127.0.0." first[$2] + dealt[$2]++ % 5) }' "$1" >"$dir/hosts.csv"
shift
flags=(--hosts "$dir/hosts.csv" --start-at $(($(date +%s) + 5)))
for i in "${!regions[@]}"; do flags+=(--gateway "${regions[i]}=127.0.0.$((26 + i))"); done
for i in {1..30}; do "$probe" "${flags[@]}" --me "127.0.0.$i" --out "$dir/$i.json" "$@" >"$dir/$i.log" & done
wait
cat "$dir"/{1..30}.log | sort -s -k1,1r
"$probe" merge "$dir"/*.json
