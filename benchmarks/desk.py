"""Plain requests to a localnet's first gateway."""

import json
import time
import urllib.request
import uuid

from localnet import Json, Localnet

# No block follows another's transfer after this long.
QUIET_S = 3


class Desk:
    """Speaks for the marketplace and every operator."""

    def __init__(self, net: Localnet) -> None:
        self.manifest = net.manifest()

    def ask(self, path: str, body: Json | None, token: str) -> Json:
        data = None if body is None else json.dumps(body).encode()
        url, headers = self.manifest["gateways"][0]["url"] + path, {"Authorization": f"Bearer {token}"}
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with opener.open(urllib.request.Request(url, data, headers), timeout=90) as response:
            answer: Json = json.load(response)
        return answer

    def write(self, op: str, **fields: object) -> float:
        """Returns the milliseconds until it was committed."""
        token = self.manifest["operator_tokens"].get(fields.get("ledger"), self.manifest["token"])
        began = time.monotonic()
        outcome = self.ask("/v1/ops", {"op": op, "key": uuid.uuid4().hex, "wait_ms": 60_000, **fields}, token)
        assert outcome["status"] == "committed", outcome
        return (time.monotonic() - began) * 1000

    def partitions(self) -> list[Json]:
        return list(self.ask("/v1/status", None, self.manifest["token"])["partitions"])

    def blocks_at_rest(self) -> int:
        last = -1
        while True:
            total = sum(int(partition["height"]) for partition in self.partitions())
            if total == last:
                return total
            last = total
            time.sleep(QUIET_S)
