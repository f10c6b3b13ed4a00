"""Tiny made-up records of one account at a cap, which a run seldom has. Each last answer comes true, and as a lie."""

from __future__ import annotations

from typing import Any

Json = dict[str, Any]
SHARED, HOLD = "hotel+rail", {"hold_ms": 2**62}  # The holds outlast the record.


def book(key: str, options: list[tuple[str, int]], partition: str = "hotel", **fields: Any) -> tuple[str, Json]:
    return partition, {
        "op": "book",
        "key": key,
        "legs": [{"ledger": "hotel", "any_of": [{"pools": [pool], "count": count} for pool, count in options]}],
        **fields,
    }


def gets(pool: str, *units: int) -> Json:
    return {"holds": [{"leg": 0, "ledger": "hotel", "pool": pool, "units": list(units)}]}


def operate(op: str, key: str, **fields: Any) -> tuple[str, Json, Json]:
    return "hotel", {"op": op, "key": key, "ledger": "hotel", **fields}, {}


def record_of(steps: list[tuple[str, Json, Json]]) -> list[Json]:
    stock = [
        operate("stock", partition, pools=["a", "b"], partition=partition, units=units)
        for partition, units in (("hotel", "0-7"), (SHARED, "8-15"))
    ]
    record: list[Json] = [
        {
            "t0": 0,
            "event": "network",
            "ledgers": ["hotel", "rail"],
            "partitions": ["hotel", SHARED],
            "accounts": ["shop"],
        },
        {"t0": 0, "event": "cut", "calm": False},
    ]
    for height, (partition, op, out) in enumerate(stock + steps, 1):
        out = {
            "status": "committed",
            "partition": partition,
            "height": height,
            "index": 0,
            "time_ms": height * 10_000 + 100,
            "assurance": "full",
            "token": f"1.0.{int(partition == SHARED)}-all-0{height}",
            **out,
        }
        out |= {"expires_ms": out["time_ms"] + op["hold_ms"]} if "hold_ms" in op else {}
        record.append(
            {
                "t0": height * 10,
                "t1": height * 10 + 0.2,
                "who": op.get("ledger", "shop"),
                "op": op,
                "out": out,
                "code": 409 if "reason" in out else 200,
                "tag": "set-up" * (op["op"] == "stock"),
            }
        )
    return record


def owns(*units: int) -> tuple[str, Json, Json]:
    return (
        "hotel",
        {"op": "book", "key": "old", "legs": [{"ledger": "hotel", "pools": ["a"], "units": list(units)}]},
        gets("a", *units),
    )


CAP, LIMIT = (
    operate("set_rules", "cap", pools=["a"], rules={"max_per_account": 2}),
    operate("limit_account", "cap", account="shop", max_units=2),
)
REFUSED, A_OR_B = {"status": "refused", "reason": "max_per_account", "leg": 0}, [("a", 2), ("b", 2)]
CANCELLED = [
    (*book("old", [("a", 2)], SHARED), gets("a", 8, 9)),
    (SHARED, {"op": "cancel", "key": "undo", "partition": SHARED, "booking": "old"}, {"effect": "released"}),
]

# The promise that must notice, what the lie is, the steps before, the request, its true answer and the lie.
CAP_LIES = [
    (
        "an option is passed over only for a cap",
        "a replacement passes over an option within max_per_account",
        [CAP, owns(0, 1)],
        book("new", A_OR_B, replaces="old"),
        gets("a", 0, 1),
        gets("b", 0, 1),
    ),
    (
        "an option is passed over only for a cap",
        "a replacement passes over an option within max_units",
        [LIMIT, owns(0, 1)],
        book("new", A_OR_B, replaces="old"),
        gets("a", 0, 1),
        gets("b", 0, 1),
    ),
    (
        "an option is passed over only for a cap",
        "a held replacement passes over the units that it has",
        [CAP, owns(4, 5)],
        book("new", A_OR_B, replaces="old", **HOLD),
        gets("a", 4, 5),
        gets("b", 0, 1),
    ),
    (
        "the first option and the lowest units",
        "a held replacement gets neither the lowest units nor its own",
        [CAP, owns(0)],
        book("new", [("a", 2)], replaces="old", **HOLD),
        gets("a", 0, 1),
        gets("a", 0, 7),
    ),
    (
        "an option is passed over only for a cap",
        "an option is passed over for units that were cancelled before",
        [CAP, *CANCELLED],
        book("new", A_OR_B),
        gets("a", 0, 1),
        gets("b", 0, 1),
    ),
    (
        "max_per_account is not said within the cap",
        "a refusal counts units that were cancelled before",
        [CAP, *CANCELLED],
        book("new", [("a", 2)]),
        gets("a", 0, 1),
        REFUSED,
    ),
    (
        "max_per_account is not said within the cap",
        "a refusal counts the units that are replaced",
        [CAP, owns(0, 1)],
        book("new", [("a", 2)], replaces="old"),
        gets("a", 0, 1),
        REFUSED,
    ),
]
