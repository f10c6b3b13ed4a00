#!/usr/bin/env bash
# Makes the compose file's network in a new directory, with every validator's disk prepared. It does nothing to one that exists.
#
#   setup.sh OUT GATEWAY_HOST
#
# generate.sh and network.csv are beside it, as they are in the image.
set -euo pipefail
out=$1 here=$(dirname "$0")
[[ ! -e $out ]] || exit 0
# No key in here has ever run, so an interrupted attempt can be thrown away.
rm -rf "$out.partial"
ARCHIVES=local=archives LISTEN=0.0.0.0 API_LISTEN=0.0.0.0 API_PORT=8080 \
    "$here/generate.sh" "$here/network.csv" "$out.partial" "local=$2" >/dev/null
for config in "$out.partial"/*/*.validator.toml; do
    "${CHIMERA:-chimera}" validator init --config "$config" >/dev/null
done
sync --file-system "$out.partial"
mv "$out.partial" "$out"
sync "$(dirname "$out")"
