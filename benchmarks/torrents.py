"""Operations on one stream, too fast to parse their answers. Each is tried once, and none is recorded."""

import json
import os
import re
import select
import socket
import time
from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass, field
from urllib.parse import urlsplit

from localnet import Json

# In a key, this becomes text that no earlier round of the operations has had.
FRESH = "########"
STATUSES = ("committed", "ok", "refused", "pending", "error")
SERVED = re.compile(rb'\{"line":(\d+),[^\n]{0,160}?"status":"(?:committed|ok|refused)"')
LINES_PER_CHUNK = 1_024
BYTES_PER_SAMPLE = 4_096
LAST_ANSWERS_S = 12


@dataclass
class Answers:
    by_status: Counter[str] = field(default_factory=Counter)
    # A sample of those that were served, in seconds.
    waits: list[float] = field(default_factory=list)
    # Until the last.
    seconds: float = 0

    def served(self) -> int:
        return sum(self.by_status[status] for status in STATUSES[:3])


def pour(gateway: Json, ops: Sequence[Json], seconds: float, window: int) -> Answers:
    """Sends the operations round and round, with `window` of them in flight."""
    lines = [json.dumps(op, separators=(",", ":")).encode() + b"\n" for op in ops]
    head = f"POST /v1/stream?share_proofs=true HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {gateway['token']}\r\n"
    answers, unsent, rest, sent_at, start = Answers(), b"", b"", list[float](), time.monotonic()
    with socket.create_connection(("127.0.0.1", urlsplit(gateway["url"]).port)) as link:
        link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        link.sendall(f"{head}Transfer-Encoding: chunked\r\n\r\n".encode())
        link.setblocking(False)
        while (now := time.monotonic() - start) < seconds + LAST_ANSWERS_S:
            in_flight, at = len(sent_at) - answers.by_status.total(), len(sent_at) % len(lines)
            if now > seconds and in_flight <= 0:
                break
            if (
                not unsent
                and now <= seconds
                and (count := min(window - in_flight, LINES_PER_CHUNK, len(lines) - at)) > 0
            ):
                data = b"".join(lines[at : at + count]).replace(FRESH.encode(), os.urandom(6).hex().encode())
                unsent = b"%x\r\n%s\r\n" % (len(data), data)
                sent_at += [now] * count
            readable, writable, _ = select.select([link], [link] if unsent else [], [], 0.002)
            if writable:
                unsent = unsent[link.send(unsent) :]
            if readable:
                if not (data := link.recv(1 << 20)):
                    raise ConnectionError("the gateway closed the stream")
                data, _, rest = (rest + data).rpartition(b"}\n")
                answers.seconds = time.monotonic() - start
                answers.by_status.update({status: data.count(f'"status":"{status}"'.encode()) for status in STATUSES})
                samples = (
                    SERVED.search(data, at, at + BYTES_PER_SAMPLE) for at in range(0, len(data), BYTES_PER_SAMPLE)
                )
                answers.waits += [answers.seconds - sent_at[int(found[1])] for found in samples if found]
    return answers
