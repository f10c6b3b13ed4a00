"""Stocks a seat and a room on a localnet, books both as one bundle, reads the booking, changes it and cancels it.

python book.py DIR [LEDGER]

The seat is that ledger's, by default rail's. It may have joined since the genesis.
"""

import hashlib
import json
import secrets
import sys
import time
import uuid
from pathlib import Path

from chimera_client import Client, OfferSigner, reconcile
from chimera_client.shapes import CheckOption, Leg, PoolRules

localnet = json.loads(Path(sys.argv[1], "localnet.json").read_bytes())
genesis = json.loads(Path(localnet["genesis"]).read_bytes())
joined = Path(localnet["genesis"]).with_name("charters.json")
charters = json.loads(joined.read_bytes()) if joined.exists() else []
gateways = [gateway["url"] for gateway in localnet["gateways"]]


def operator_of(ledger: str) -> Client:
    # Where there are several marketplaces, each operator has its own gateway.
    own = localnet.get("operator_gateways", {}).get(ledger)
    return Client(genesis, [own["url"]] if own else gateways, localnet["operator_tokens"][ledger], charters=charters)


carrier = sys.argv[2] if len(sys.argv) > 2 else "rail"
key, partition = str(uuid.uuid4()), "+".join(sorted([carrier, "hotel"]))
legs: list[Leg] = []
options: list[CheckOption] = []
for ledger, pool in [(carrier, f"Wien-Graz/{key}"), ("hotel", f"Graz/Double/{key}")]:
    with operator_of(ledger) as operator:
        operator.send(
            {"op": "stock", "key": key, "ledger": ledger, "pool": pool, "units": "0-9", "partition": partition}
        )
    legs.append({"ledger": ledger, "pools": [pool], "count": 1})
    options.append({"ledger": ledger, "pools": [pool], "count": 1})

# The hotel sells this room only on its own terms. Its pricing service signs an offer, and the marketplace attaches that.
with operator_of("hotel") as hotel:
    signer = OfferSigner(hotel.verifier, secrets.token_hex(32))
    rules: PoolRules = {"offer_keys": [signer.identity]}
    hotel.send({"op": "set_rules", "key": f"rules-{key}", "ledger": "hotel", "pools": legs[1]["pools"], "rules": rules})
    legs[1]["offer"] = signer.sign(
        {
            "partition": partition,
            "account": "marketplace",
            "key": key,
            "leg": 1,
            "option": legs[1],
            "terms": hashlib.sha256(b"EUR 120, with breakfast").hexdigest(),
            "expires_ms": int(time.time() + 600) * 1000,
        }
    )

with Client(genesis, gateways, localnet["token"], charters=charters) as client:
    cursor = client.send({"op": "feed", "partition": partition, "cursor": "now"})["next"]
    opening = client.send({"op": "statement", "key": f"opening-{key}", "partition": partition, "ledger": "hotel"})

    checked = client.send({"op": "check", "partition": partition, "options": options})
    print("free:", [option["free"] for option in checked["options"]])

    booked = client.send({"op": "book", "key": key, "traveler": "t-204", "legs": legs})
    if booked["status"] != "committed":
        sys.exit(f"not booked: {booked}")
    for hold in booked["holds"]:
        print("booked and verified:", hold["pool"], hold["units"])

    # A local read is fast, and still includes the booking, because the client carries its token.
    seen = client.send({"op": "read_booking", "booking": key, "consistency": "local"})
    print("state:", seen["booking"]["state"])

    # The traveler takes seat 7, and keeps the room, which is leg 1. Paying takes longer than the hold's first minute.
    change = f"change-{key}"
    legs = [{"ledger": carrier, "pools": legs[0]["pools"], "units": [7]}, {"ledger": "hotel", "keep": 1}]
    changed = client.send(
        {"op": "book", "key": change, "replaces": key, "hold_ms": 60_000, "on_revoke": "leg", "legs": legs}
    )
    longer = client.send(
        {"op": "extend", "key": f"wait-{key}", "partition": partition, "booking": change, "hold_ms": 600_000}
    )
    print("held until:", longer["expires_ms"])
    client.send({"op": "confirm", "key": f"pay-{key}", "partition": partition, "booking": change})
    print("changed:", changed["holds"])

    # The carrier moves its own leg to seat 9.
    with operator_of(carrier) as operator:
        amended = operator.send(
            {
                "op": "amend",
                "key": f"reseat-{key}",
                "ledger": carrier,
                "partition": partition,
                "account": "marketplace",
                "booking": change,
                "leg": 0,
                "to": {"pools": legs[0]["pools"], "units": [9]},
                "reason": "broken seat",
            }
        )
    print("reseated:", amended["holds"])

    proof = client.send({"op": "attest", "key": f"proof-{key}", "partition": partition, "booking": change})
    print("attested:", proof["holds"])

    # The traveler flies instead. The flight is booked in the airline's own partition, and the seat is released.
    flight = f"SK88/{key}"
    with operator_of("air") as airline:
        airline.send({"op": "stock", "key": key, "ledger": "air", "pool": flight, "units": "0-9", "partition": "air"})
    legs = [{"ledger": "hotel", "keep": 1}, {"ledger": "air", "pools": [flight], "count": 1}]
    flown = client.send(
        {"op": "book", "key": f"fly-{key}", "replaces": {"partition": partition, "booking": change}, "legs": legs}
    )
    print("flies on:", flown["holds"], "and no longer has:", flown["replaced"]["holds"])

    cancelled = client.send({"op": "cancel", "key": f"undo-{key}", "partition": partition, "booking": change})
    print("cancelled:", cancelled["effect"])

    # The hotel can bill from its own feed, which adds up to the same statements.
    closing = client.send({"op": "statement", "key": f"closing-{key}", "partition": partition, "ledger": "hotel"})
    changes = client.send({"op": "feed", "partition": partition, "cursor": cursor})["changes"]
    reconcile(closing, changes, opening, own_feed=True)
    print("reconciled:", closing["statement"])

# The hotel also sells its suites elsewhere, so it sends a count of them. One that comes late changes nothing.
with operator_of("hotel") as hotel, Client(genesis, gateways, localnet["token"], charters=charters) as client:
    suites = [f"Graz/Suite/{key}"]
    rules = {"shared": True}
    hotel.send(
        {"op": "set_rules", "key": f"share-{key}", "ledger": "hotel", "pools": suites, "rules": rules, "create": True}
    )
    hotel.send({"op": "set_capacity", "key": f"8-{key}", "ledger": "hotel", "pools": suites, "units": 1, "version": 8})
    late = hotel.send(
        {"op": "set_capacity", "key": f"7-{key}", "ledger": "hotel", "pools": suites, "units": 5, "version": 7}
    )
    two = client.send({"op": "book", "key": f"two-{key}", "legs": [{"ledger": "hotel", "pools": suites, "count": 2}]})
    if (late.get("reason"), two.get("reason")) != ("stale_version", "sold_out"):
        sys.exit(f"the count doesn't bind: {late} {two}")
    suite = client.send({"op": "read_pool", "partition": "hotel", "ledger": "hotel", "pool": suites[0]})
    print("suites:", suite["capacity"]["units"])
