#!/usr/bin/env bash
# Starts processes of the folder that this script is in, in the background: those named, or else all.
# Each one's log and process id go beside its config file.
#
#   start.sh --first   for keys that have never run; it does `chimera validator init` as well
#   start.sh [NAME...]
set -euo pipefail
shopt -s nullglob
cd "$(dirname "$0")"
chimera=${CHIMERA:-chimera}

first=false
if [[ ${1:-} == --first ]]; then first=true; shift; fi

for role in validator gateway; do
    for config in *."$role".toml; do
        name=${config%."$role".toml}
        (($# == 0)) || [[ " $* " == *" $name "* ]] || continue
        if $first && [[ $role == validator ]]; then "$chimera" validator init --config "$config"; fi
        nohup "$chimera" "$role" --config "$config" </dev/null >>"$name.log" 2>&1 &
        echo $! >"$name.pid"
    done
done
