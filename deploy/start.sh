#!/usr/bin/env bash
# Starts processes of the folder that this script is in, in the background: those named, or else all.
# Each one's log and process id go beside its config file. It fails if a process ends within two seconds.
#
#   start.sh --first   for keys that have never run; it does `chimera validator init` as well
#   start.sh [NAME...]
set -euo pipefail
shopt -s nullglob
cd "$(dirname "$0")"
chimera=${CHIMERA:-chimera}
sync "$(basename "$0")"

first=false
if [[ ${1:-} == --first ]]; then first=true; shift; fi
for name in "$@"; do
    [[ -e $name.validator.toml || -e $name.gateway.toml || -e $name.archive.toml ]] ||
        { echo "there is no config for $name" >&2; exit 1; }
done

declare -A started
for role in validator gateway archive; do
    for config in *."$role".toml; do
        name=${config%."$role".toml}
        (($# == 0)) || [[ " $* " == *" $name "* ]] || continue
        if $first && [[ $role == validator ]]; then "$chimera" validator init --config "$config"; fi
        nohup "$chimera" "$role" --config "$config" </dev/null >>"$name.log" 2>&1 &
        started[$name]=$!
        # A second start must not hide the process that is running already.
        kill -0 "$(cat "$name.pid" 2>/dev/null)" 2>/dev/null || echo $! >"$name.pid"
    done
done

sleep 2
status=0
for name in "${!started[@]}"; do
    if kill -0 "${started[$name]}" 2>/dev/null; then
        echo "${started[$name]}" >"$name.pid"
    else
        echo "$name has stopped: $(tail -n 1 "$name.log")" >&2
        status=1
    fi
done
exit "$status"
