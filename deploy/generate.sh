#!/usr/bin/env bash
# Makes keys, a genesis and config files for a network on separate machines, with one folder for each host.
#
# All keys are made here, so this suits a network that one party runs, such as a test network.
# docs/setup.md has the same steps for companies that share no private key.
set -euo pipefail

usage() {
    cat >&2 <<'TEXT'
usage: generate.sh NETWORK.csv OUT [REGION=HOST[=PARTITION,...]...]

NETWORK.csv  plain CSV with the columns name, region, host, and a weight for each ledger
OUT          a new directory; copy OUT/HOST to each host and run its start.sh --first
REGION=HOST  a marketplace's gateway; it follows the partitions named, or else all

CHIMERA            the program, here and on the hosts (default: chimera)
LISTEN             the address for peers; 0.0.0.0 to be reached from other machines (default: 127.0.0.1)
API_LISTEN         the address for HTTP, which is not encrypted (default: 127.0.0.1)
PEER_PORT          a host's first port for peers (default: 7400)
API_PORT           a host's first port for HTTP (default: 8400)
ROUND_TRIPS        a CSV file of milliseconds between regions
MARKETPLACES       how many accounts the gateways are dealt among, in turn (default: 1)
                   The gateways of a single one act for the operators too. With more, each gets only its own key and
                   token, each operator has a gateway on the host of its ledger's first validator, and a host's
                   validators have a token of their own.
ARCHIVES           REGION=HOST, where each ledger's archive runs. Choose a site that has none of the validators
BLOCK_INTERVAL_MS  the least time between blocks
TEXT
    exit 2
}

(($# >= 2)) || usage
[[ ${ARCHIVES:-region=host} == ?*=?* ]] || usage
network=$1 out=$2
shift 2
chimera=${CHIMERA:-chimera}
umask 077
keys=$out/keys

# Without a byte-order mark, spaces around cells and blank rows, whatever ends the lines.
table=$(tr '\r' '\n' <"$network" | LC_ALL=C sed -E $'1s/^\xef\xbb\xbf//; s/ *, */,/g; s/^ +| +$//g; /^[,[:space:]]*$/d')
not_plain() {
    echo "$network: $1. Save it as UTF-8 with commas and no quote marks, with the headings in its first row" >&2
    exit 1
}
IFS=, read -r -a columns <<<"${table,,}"
declare -A column
for index in "${!columns[@]}"; do
    [[ ${columns[index]} ]] || not_plain "column $((index + 1)) has no heading"
    column[${columns[index]}]=$index
done
for needed in name region host; do
    [[ -v column[$needed] ]] || not_plain "there is no column $needed"
    while IFS=, read -r -a row; do
        [[ ${row[column[$needed]]:-} ]] || not_plain "the row '${row[*]}' has no $needed"
    done <<<"$table"
done

mkdir "$out"
accounts=(marketplace)
for number in $(seq 2 "${MARKETPLACES:-1}"); do accounts+=("marketplace-$number"); done
for account in "${accounts[@]}"; do "$chimera" keygen account "$account" --out "$keys" >/dev/null; done
"$chimera" token add --file "$out/tokens.toml" >"$out/account.token"
printf 'account = ["%s"]\n' "$(<"$out/account.token")" >"$keys/marketplace.account.tokens.toml"
for account in "${accounts[@]:1}"; do
    "$chimera" token add --file "$keys/$account.account.tokens.toml" >"$out/$account.token"
done
ledgers=()
for ledger in "${columns[@]}"; do
    [[ $ledger =~ ^(name|region|host)$ ]] && continue
    "$chimera" keygen operator "$ledger" --out "$keys" >/dev/null
    "$chimera" token add --file "$out/tokens.toml" --operator "$ledger" >"$out/$ledger.token"
    printf 'operators.%s = ["%s"]\n' "$ledger" "$(<"$out/$ledger.token")" >"$keys/$ledger.operator.tokens.toml"
    ledgers+=("$ledger")
done

# Takes the next pair of ports on a host.
declare -A taken
next_ports() {
    [[ $1 =~ ^[A-Za-z0-9][A-Za-z0-9.-]*$ ]] || { echo "'$1' is not a host name" >&2; exit 1; }
    local slot=${taken[$1]:-0}
    taken[$1]=$((slot + 1))
    peer_port=$((${PEER_PORT:-7400} + slot)) api_port=$((${API_PORT:-8400} + slot))
}

# configure ROLE HOST NAME KEY TOKENS [FLAG...]
# An archive has no tokens.
configure() {
    local role=$1 host=$2 name=$3 key=$4 tokens=$5
    shift 5
    [[ -z $tokens ]] || cp "$tokens" "$out/$host"
    "$chimera" configure "$role" --out "$out/$host/$name.$role.toml" --genesis genesis.json --key "$key" \
        --data-dir "data/$name" ${tokens:+--tokens "$(basename "$tokens")"} --api "${API_LISTEN:-127.0.0.1}:$api_port" \
        ${BLOCK_INTERVAL_MS:+--block-interval-ms "$BLOCK_INTERVAL_MS"} "$@"
}

# list ROLE NAME
list() { echo "$1,$2,$region,http://$host:$api_port" >>"$out/urls.csv"; }

# make_gateway NAME PARTY...
# A gateway with an operator's key is sent every account's legs, so a host gets only the files of its own parties.
make_gateway() {
    local name=$1 tokens=$keys/$2.tokens.toml flags=() party
    shift
    (($# == 1)) || tokens=$out/tokens.toml
    "$chimera" keygen gateway "$name" --out "$out/$host" >/dev/null
    for party in "$@"; do
        cp "$keys/$party.key" "$out/$host"
        case $party in
            *.account) flags+=(--account-key "$party.key") ;;
            *) flags+=(--operator-key "${party%.operator}=$party.key") ;;
        esac
    done
    configure gateway "$host" "$name" "$name.gateway.key" "$tokens" --region "$region" "${flags[@]}"
}

# Prints the tokens file of a host's validators. A rival's gateway may share the host, so with several marketplaces it
# lists only a token that is good nowhere else.
validator_tokens() {
    local file=$keys/$1/tokens.toml token ledger
    if ((${#accounts[@]} == 1)); then
        file=$out/tokens.toml
    elif [[ ! -e $file ]]; then
        mkdir "$keys/$1"
        token=$("$chimera" token add --file "$file")
        echo "$token" >"$out/$1.validators.token"
        for ledger in "${ledgers[@]}"; do printf '%s = ["%s"]\n' "$ledger" "$token" >>"$file"; done
    fi
    echo "$file"
}

echo "role,name,region,url" >"$out/urls.csv"
declare -A home
while IFS=, read -r -a row; do
    name=${row[column[name]]} region=${row[column[region]]} host=${row[column[host]]}
    next_ports "$host"
    "$chimera" keygen validator "$name" --region "$region" --address "$host:$peer_port" --out "$out/$host" >/dev/null
    mv "$out/$host/$name.card.json" "$keys"
    tokens=$(validator_tokens "$host")
    configure validator "$host" "$name" "$name.key" "$tokens" --listen "${LISTEN:-127.0.0.1}:$peer_port"
    list validator "$name"
    for ledger in "${ledgers[@]}"; do
        if [[ ${row[column[$ledger]]:-} =~ [1-9] ]]; then : "${home[$ledger]:=$region=$host}"; fi
    done
done < <(tail -n +2 <<<"$table")

dealt=0
for gateway in "$@"; do
    account=${accounts[dealt++ % ${#accounts[@]}]}
    [[ $gateway == ?*=?* ]] || usage
    IFS='=' read -r region host partitions <<<"$gateway"
    next_ports "$host"
    name=gateway-$region-$api_port
    parties=("$account.account")
    ((${#accounts[@]} > 1)) || parties+=("${ledgers[@]/%/.operator}")
    make_gateway "$name" "${parties[@]}"
    list gateway "$name"
    [[ $partitions =~ ^[a-z0-9_+,-]*$ ]] || usage
    [[ -z $partitions ]] || sed -i "/^\[node\]/a partitions = [\"${partitions//,/\", \"}\"]" "$out/$host/$name.gateway.toml"
done

"$chimera" genesis --network "$network" --cards "$keys" --out "$out/genesis.json" \
    ${ROUND_TRIPS:+--round-trips "$ROUND_TRIPS"}
if ((${#accounts[@]} > 1)); then
    for ledger in "${ledgers[@]}"; do
        IFS='=' read -r region host <<<"${home[$ledger]}"
        next_ports "$host"
        make_gateway "operator-$ledger" "$ledger.operator"
        list operator "operator-$ledger"
    done
fi
if [[ -n ${ARCHIVES:-} ]]; then
    IFS='=' read -r region host <<<"$ARCHIVES"
    for ledger in "${ledgers[@]}"; do
        next_ports "$host"
        "$chimera" keygen archive "$ledger" --out "$out/$host" >/dev/null
        "$chimera" archive permit "$out/$host/$ledger.archive.card.json" --ledger "$ledger" --genesis "$out/genesis.json" \
            --key "$keys/$ledger.operator.key" --out "$out/$host/$ledger.permit.json" >/dev/null
        configure archive "$host" "archive-$ledger" "$ledger.archive.key" "" --region "$region" --permit "$ledger.permit.json"
        list archive "archive-$ledger"
    done
else
    echo "No ledger has an archive, so one that loses most of its disks loses bookings. Set ARCHIVES to add them."
fi
for host in "${!taken[@]}"; do
    cp "$out/genesis.json" "$(dirname "$0")/start.sh" "$out/$host"
done
echo "Copy each host's folder from $out, and run its start.sh --first. $out/urls.csv lists the processes."
