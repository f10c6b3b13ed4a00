"""The test vectors that the clients of all three languages share."""

import json
from pathlib import Path

from chimera_client.shapes import Json

VECTORS: Json = json.loads((Path(__file__).parents[2] / "vectors.json").read_bytes())
CASES: dict[str, Json] = {case["name"]: case for case in VECTORS["cases"]}
