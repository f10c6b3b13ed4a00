"""Times the Python client for benchmarks/features, whose interfaces.py describes the lines."""

import json
import sys
import time
from pathlib import Path

from chimera_client import Client

genesis, gateway = json.loads(Path(sys.argv[1]).read_bytes()), sys.argv[2]
clients: dict[str, Client] = {}
for line in sys.stdin:
    token, ops = json.loads(line)
    client = clients[token] = clients.get(token) or Client(genesis, [gateway], token)
    began = time.perf_counter()
    outcomes = [client.send(ops[0])] if len(ops) == 1 else list(client.send_all(ops))
    print(json.dumps([1e3 * (time.perf_counter() - began), outcomes], default=str), flush=True)
