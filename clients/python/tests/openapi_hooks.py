"""Steers schemathesis to the localnet's own names, so that its requests get past validation and reach the ledgers."""

import schemathesis

from chimera_client.shapes import Json

NAMES = {"ledger": "hotel", "partition": "hotel+rail"}


def localize(value: Json) -> None:
    """Replaces only texts with texts, so a request stays as valid or invalid by the schema as it was made."""
    if isinstance(value, dict):
        value.update({field: name for field, name in NAMES.items() if isinstance(value.get(field), str)})
    for inner in value.values() if isinstance(value, dict) else value if isinstance(value, list) else []:
        localize(inner)


@schemathesis.hook
def before_call(context: schemathesis.HookContext, case: Json, kwargs: Json) -> None:
    localize(case.body)


@schemathesis.serializer("application/x-ndjson")
def lines(context: schemathesis.SerializationContext, value: object) -> bytes:
    return str(value).encode(errors="replace")
