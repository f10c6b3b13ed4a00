"""Turns the OpenAPI document on standard input into the JSON Schema from which one language's types are generated.

The document says all that a gateway accepts, such as a null for a field that is left out, and leaves the operations
unnamed. Types should say what a program sends and gets, under names that it can import. A new field or operation needs
no change here.
"""

import json
import sys
from collections.abc import Collection, Iterable
from typing import Any

Schema = dict[str, Any]

# In Python these operations share a class.
SHARED_CLASSES = {"Amend": ["Cancel", "Confirm"], "Close": ["Close", "Reopen"]}

OPTIONS, READ_OPTIONS = {"wait_ms", "assurance"}, {"consistency", "after"}
# TypeScript tells outcomes apart by their status. A field that is named in neither set is offered on both kinds.
ONLY_OF_WRITES = {
    *("key", "reason", "leg", "effect", "index", "time_ms", "unsettled"),
    *("holds", "expires_ms", "terms", "moved", "pages", "epoch", "replaced", "certificate"),
}
ONLY_OF_READS = {
    *("free", "booked", "pending", "closed", "rules", "booking", "bookings", "account", "pools", "changes", "moves"),
    *("options", "next"),
}


def ref(name: str) -> Schema:
    return {"$ref": f"#/$defs/{name}"}


def union(names: Iterable[str]) -> Schema:
    return {"oneOf": [ref(name) for name in names]}


def plain(schema: Schema) -> Schema:
    """The schema without nulls, and without the limits that no type can hold."""
    result: Schema = {word: schema[word] for word in ("description", "enum", "required") if word in schema}
    if "$ref" in schema:
        return ref(schema["$ref"].rpartition("/")[2])
    if "oneOf" in schema:
        choices = [plain(choice) for choice in schema["oneOf"] if choice.get("type") != "null"]
        return choices[0] if len(choices) == 1 else {**result, "oneOf": choices}
    if "allOf" in schema:
        return {**result, "allOf": [plain(part) for part in schema["allOf"]]}
    (result["type"],) = {schema["type"]} if isinstance(schema["type"], str) else set(schema["type"]) - {"null"}
    for word in ("items", "additionalProperties"):
        if schema.get(word):
            result[word] = plain(schema[word])
    if "properties" in schema:
        fields = schema["properties"].items()
        result["properties"] = {name: plain(field) for name, field in fields if field.get("type") != "null"}
    elif result["type"] == "object":
        result.setdefault("additionalProperties", True)
    # An alternative that only limits nested fields allows every combination.
    if "anyOf" in schema and all("required" in alternative for alternative in schema["anyOf"]):
        result["x-combinations"] = schema["anyOf"]
    return result


def only(schema: Schema, fields: Collection[str], required: Iterable[str] = (), **replaced: Schema | bool) -> Schema:
    """An object with some of another's fields."""
    properties = {name: field for name, field in schema["properties"].items() if name in fields} | replaced
    needed = sorted({*schema.get("required", []), *required} & properties.keys())
    return {"type": "object", "properties": properties, "required": needed}


def spelled_out(schema: Schema) -> Schema:
    """An object as a union, with a member for each combination of its optional fields that is allowed."""

    def member(combination: Schema) -> Schema:
        rules = combination["properties"].items()
        absent = {name: False for name, rule in rules if rule in ({"type": "null"}, {"maxItems": 0})}
        fixed = {name: rule for name, rule in rules if "const" in rule}
        return only(schema, schema["properties"], combination.get("required", []), **absent, **fixed)

    members = [member(one) for one in schema.get("x-combinations", [])]
    # A combination whose rules no type can hold lets everything through.
    if not members or only(schema, schema["properties"]) in members:
        return schema
    return {"description": schema.get("description", ""), **(members[0] if len(members) == 1 else {"oneOf": members})}


def python(types: Schema, operations: Schema) -> Schema:
    for name, members in SHARED_CLASSES.items():
        first, second = (operations.pop(member) for member in members)
        assert name not in operations, f"{name} names both an operation and a class of others"
        fields = first["properties"] | second["properties"]
        fields["op"] = {"enum": first["properties"]["op"]["enum"] + second["properties"]["op"]["enum"]}
        required = sorted(set(first["required"]) & set(second["required"]))
        operations[name] = {"type": "object", "properties": fields, "required": required}
    types["ValidatorChange"]["properties"]["card"]["additionalProperties"] = {"type": "string"}
    retired = {"ledger": {"type": "string"}, "epoch": {"type": "integer"}}
    roots = {
        "Error": ref("OpError"),
        "Json": {},
        "Operation": union(operations),
        "Outcome": types["Outcome"],
        "RetiredSet": {"type": "object", "properties": retired, "required": list(retired)},
    }
    return {"$defs": with_parts(roots, types | operations)}


def typescript(types: Schema, operations: Schema) -> Schema:
    types["ValidatorChange"]["properties"]["card"] = {"tsType": "Card"}
    # The client puts back a proof that a stream has left out.
    types["Certificate"]["properties"]["proof"] = {"tsType": "Proof"}
    types["Certificate"]["required"].append("proof")
    for operation in operations.values():
        for name, field in operation["properties"].items():
            if name.endswith("_ms"):
                field["tsType"] = "number | bigint"

    def that_need(field: str, among: Iterable[str]) -> list[str]:
        return [name for name in among if field in operations[name]["required"]]

    writes = that_need("key", operations)
    reads = [name for name in operations if name not in writes]
    by_operator = that_need("ledger", writes)
    of_partition = [name for name in reads if "partition" in operations[name]["properties"]]
    write, read, outcome = operations[writes[0]], operations[reads[0]], types["Outcome"]

    def answer(statuses: list[str], fields: Collection[str], required: Iterable[str] = ()) -> Schema:
        return only(outcome, fields, required, status={"enum": statuses})

    outcome["properties"]["replaced"]["tsType"] = "FinalOutcome"
    del outcome["properties"]["replaced"]["$ref"]
    fields = outcome["properties"].keys() - {"error"}
    certified = ["key", "partition", "height", "index", "certificate"]
    pending = answer(["pending"], ["key", "partition", "reason", "passed_over"])
    roots = {
        "Amount": only(operations["Withdraw"], ["pools", "count", "units", "same_units", "all_or_none"]),
        "MarketplaceWrite": union(name for name in writes if name not in by_operator),
        "OperatorWrite": union(by_operator),
        "Write": {"allOf": [only(write, ["key"]), union(["MarketplaceWrite", "OperatorWrite"])]},
        "PartitionRead": union(of_partition),
        "Read": {"allOf": [only(read, READ_OPTIONS), union(reads)]},
        "Operation": {"allOf": [union(["Write", "Read"]), only(read, OPTIONS)]},
        "FinalOutcome": answer(["committed", "refused"], fields - ONLY_OF_READS, certified),
        "ReadOutcome": answer(["ok"], fields - ONLY_OF_WRITES),
        "Outcome": union(["FinalOutcome", "ReadOutcome"]),
    }
    roots["Outcome"]["oneOf"] += [pending, answer(["error"], ["key", "error", "partition", "passed_over"], ["error"])]
    for name, operation in operations.items():
        types[name] = operation | only(operation, operation["properties"].keys() - {"key", *OPTIONS, *READ_OPTIONS})
    definitions = with_parts(roots, {name: spelled_out(schema) for name, schema in types.items()})
    # The generator makes a type of the root too, so one that nothing refers to stands there.
    return {"title": "Amount", **definitions.pop("Amount"), "$defs": definitions}


def with_parts(roots: Schema, types: Schema) -> Schema:
    """The roots, and all the types that they refer to."""
    text = json.dumps(roots)
    parts = {name: part for name, part in types.items() if name not in roots and f'"{ref(name)["$ref"]}"' in text}
    return with_parts(parts | roots, types) if parts else dict(sorted(roots.items()))


def main() -> None:
    schemas = json.load(sys.stdin)["components"]["schemas"]
    types = {name: plain(schema) for name, schema in schemas.items()}
    # The client matches a stream's outcomes to their operations itself.
    del types["Outcome"]["properties"]["line"]
    # A verifier lets this be left out, but no gateway does so.
    types["Hold"]["required"].append("leg")
    # A program can look at either field without first telling which there is.
    authors = {name: field for one in types["Author"]["oneOf"] for name, field in one["properties"].items()}
    types["Author"] = {"type": "object", "properties": authors}
    requests = types.pop("Request")["oneOf"]
    operations = {one["properties"]["op"]["enum"][0].title().replace("_", ""): one for one in requests}
    # Programs already import `Amend`, for a cancel or a confirm.
    operations["AmendLeg"] = operations.pop("Amend")
    json.dump({"python": python, "typescript": typescript}[sys.argv[1]](types, operations), sys.stdout)


if __name__ == "__main__":
    main()
