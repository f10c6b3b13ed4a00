"""The lines of `/v1/stream`."""

import contextlib
import json
from collections.abc import Iterable, Iterator

from .shapes import Json

# A batch is written whole before any answer is read, so it must be too small to fill the gateway's buffer of answers.
_BATCH_LINES_MAX = 2_048
_BATCH_BYTES_MAX = 1 << 20


def encode(request: Json) -> bytes:
    return json.dumps(request, ensure_ascii=False, separators=(",", ":")).encode()


def batches(requests: Iterable[Json]) -> Iterator[list[Json]]:
    batch, size = [], 0
    for request in requests:
        batch.append(request)
        size += len(encode(request))
        if len(batch) == _BATCH_LINES_MAX or size >= _BATCH_BYTES_MAX:
            yield batch
            batch, size = [], 0
    if batch:
        yield batch


def answers_in(body: bytearray, count: int, missing: Exception) -> list[Json]:
    """Puts the answers in the order of their requests, each with its proof. A garbled line ends the stream."""
    answers: dict[int, Json] = {}
    proofs: dict[str, Json] = {}
    with contextlib.suppress(LookupError, TypeError, ValueError, AttributeError, RecursionError):
        for line in body.splitlines():
            answer = json.loads(line)
            if "line" not in answer and not answers and answer["status"] == "error":
                # The gateway turned down the whole request.
                return [answer] * count
            if certificate := answer.get("certificate"):
                block = certificate["block"]
                certificate["proof"] = proofs[block] = certificate.get("proof") or proofs[block]
            answers[answer.pop("line")] = answer
    return [answers.get(number, missing) for number in range(count)]
