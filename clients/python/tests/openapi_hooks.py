"""Steers schemathesis to the localnet's own names, and holds the gateway's 400s to what the schema says."""

import re

import jsonschema_rs
import schemathesis

from chimera_client.shapes import Json

NAMES = {"ledger": "hotel", "partition": "hotel+rail", "from": "hotel+rail", "to": "hotel"}

# All that is wrong with a request and that JSON Schema has no words for.
BEYOND_THE_SCHEMA = [
    r"(booking|replaces): must differ from the operation's own key",
    r"legs\[\d\]\.keep: names a leg that is kept already",
    r"keep: with to, it must give the leg up to \d+ different pools",
    r"after.*(token|certificate)",
    r"validators\[\d+\]\.card",
    r"approval\.partners\[\d+\]",
    r"charter[.:]",
    r"units: must be inclusive ranges within",
    r"cursor: must be (`now`|an earlier page)",
    r"legs: an offer isn't signed",
    r"(identities|rules\.offer_keys)\[\d+\]: is a key of small order",
]
WAIT_MS_MAX = 600_000
TOO_MANY_BYTES = re.compile(r"takes \d to \d+ bytes")
VALIDATORS: dict[str, jsonschema_rs.Draft202012Validator] = {}


def localize(value: Json, field: str = "") -> Json:
    """Swaps texts for texts and writes 2.0 as 2, so a request stays as valid or invalid by the schema as it was made."""
    if isinstance(value, dict):
        return {name: localize(inner, name) for name, inner in value.items()}
    if isinstance(value, list):
        return [localize(inner) for inner in value]
    # No field takes a larger integer, and the largest floats don't parse once written out in full.
    if isinstance(value, float) and value.is_integer() and abs(value) <= 2**64:
        return int(value)
    return NAMES.get(field, value) if isinstance(value, str) else value


@schemathesis.hook
def before_call(context: schemathesis.HookContext, case: Json, kwargs: Json) -> None:
    case.body, case.query = localize(case.body), localize(case.query)
    # A feed that follows would use up its whole wait.
    if isinstance(case.body, dict) and case.body.get("follow") is True:
        wait_ms = case.body.get("wait_ms")
        if wait_ms is None or (type(wait_ms) is int and 0 <= wait_ms <= WAIT_MS_MAX):
            case.body["wait_ms"] = 0


@schemathesis.hook
def before_load_schema(context: schemathesis.HookContext, document: Json) -> None:
    schema = {"$ref": "#/components/schemas/Request", "components": document["components"]}
    VALIDATORS["request"] = jsonschema_rs.Draft202012Validator(schema)


def field_of(body: Json, path: str) -> Json:
    for step in re.findall(r"\w+", path):
        body = body[int(step) if step.isdigit() else step]
    return body


@schemathesis.check
def refusals_match_the_schema(context: schemathesis.CheckContext, response: Json, case: Json) -> None:
    """A body that breaks the schema gets 400. One that fits gets it only for a reason that the schema can't state."""
    if (case.method, case.path) != ("POST", "/v1/ops") or not isinstance(case.body, dict):
        return
    error = response.json().get("error", {})
    if response.status_code == 413 or "Bearer" in error.get("message", ""):
        return
    if not VALIDATORS["request"].is_valid(case.body):
        assert response.status_code == 400, "the schema forbids this"
    elif response.status_code == 400 and TOO_MANY_BYTES.search(error["message"]):
        assert not field_of(case.body, error["field"]).isascii(), "the schema allows this length"
    elif response.status_code == 400:
        assert any(re.match(reason, error["message"]) for reason in BEYOND_THE_SCHEMA), "the schema allows this"


@schemathesis.serializer("application/x-ndjson")
def lines(context: schemathesis.SerializationContext, value: object) -> bytes:
    return str(value).encode(errors="replace")
