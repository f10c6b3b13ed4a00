"""Retries, tokens and validator changes, against gateways on loopback whose answers the test chooses."""

import json
import threading
import time
from collections.abc import Callable, Iterator
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import TypeAlias

import pytest
from vectors import CASES, VECTORS

from chimera_client import ChimeraError, Client, UnknownSetError, UnreachableError, VerifyError
from chimera_client.shapes import Json

BUNDLE, LATE = CASES["bundle"], CASES["after two handovers"]
HANG, DROP = object(), object()


class Gateway(ThreadingHTTPServer):
    """Gives its answers in turn, and then repeats the last."""

    def __init__(self, answers: list[Json]) -> None:
        super().__init__(("127.0.0.1", 0), Handler)
        self.url = f"http://127.0.0.1:{self.server_port}"
        self.answers, self.sets, self.closing = answers, "none", threading.Event()
        self.received: list[Json] = []


class Handler(BaseHTTPRequestHandler):
    server: Gateway

    def do_GET(self) -> None:
        assert self.path == "/v1/sets?partition=hotel%2Brail"
        self.respond(VECTORS["sets"][self.server.sets]["answer"])

    def do_POST(self) -> None:
        assert self.headers["Authorization"] == "Bearer secret"
        answers, received = self.server.answers, self.server.received
        requests = list(map(json.loads, self.rfile.read(int(self.headers["Content-Length"])).splitlines()))
        received.append(requests if self.path == "/v1/stream?share_proofs=true" else requests[0])
        answer = answers[min(len(received), len(answers)) - 1]
        if answer is HANG:
            self.server.closing.wait()
        elif answer is not DROP:
            self.respond(answer)

    def respond(self, answer: Json) -> None:
        self.send_response(200)
        self.send_header("Retry-After", "1")
        self.end_headers()
        self.wfile.write(answer if isinstance(answer, bytes) else json.dumps(answer).encode())


Start: TypeAlias = Callable[..., Gateway]


@pytest.fixture
def start() -> Iterator[Start]:
    started: list[Gateway] = []

    def start_one(*answers: Json) -> Gateway:
        started.append(Gateway(list(answers)))
        threading.Thread(target=started[-1].serve_forever, args=[0.01]).start()
        return started[-1]

    yield start_one
    for gateway in started:
        gateway.closing.set()
        gateway.shutdown()
        gateway.server_close()


def client(*gateways: Gateway, patience_s: float = 30, account: str = "tours") -> Client:
    urls = [gateway.url for gateway in gateways]
    return Client(VECTORS["genesis"], urls, "secret", patience_s=patience_s, account=account)


def error(code: str) -> Json:
    return {"status": "error", "error": {"code": code, "message": "no"}}


def test_the_same_request_goes_to_each_gateway_until_one_proves_its_answer(start: Start) -> None:
    forged = {**BUNDLE["outcome"], "holds": []}
    answers = [DROP, error("overloaded"), {"status": "pending"}, HANG, forged, BUNDLE["outcome"]]
    gateways, op = [start(answer) for answer in answers], BUNDLE["op"] | {"wait_ms": 500}
    sender = client(*gateways)
    assert sender.send(op) == BUNDLE["outcome"]
    assert [gateway.received for gateway in gateways] == [[op]] * 6
    sender.send(op)
    assert [len(gateway.received) for gateway in gateways] == [1, 1, 1, 1, 1, 2]


def test_a_lasting_error_is_not_retried(start: Start) -> None:
    assert client(start(error("key_reused"), BUNDLE["outcome"])).send(BUNDLE["op"]) == error("key_reused")


def test_retry_after_is_obeyed(start: Start) -> None:
    began = time.monotonic()
    assert client(start(error("behind"), BUNDLE["outcome"])).send(BUNDLE["op"]) == BUNDLE["outcome"]
    assert time.monotonic() - began >= 1


def test_an_error_after_a_pending_attempt_is_reported_as_pending(start: Start) -> None:
    sender = client(start({"status": "pending"}, error("overloaded")), patience_s=1)
    assert sender.send(BUNDLE["op"]) == {"status": "pending", "key": "order-81"}
    assert sender.send(BUNDLE["op"]) == error("overloaded")


def test_a_gateway_that_lacks_the_token_does_not_end_the_doubt(start: Start) -> None:
    with pytest.raises(ChimeraError, match="may take effect"):
        client(start({"status": "pending"}), start(error("unauthorized"))).send(BUNDLE["op"])


def test_no_answer_raises(start: Start) -> None:
    with pytest.raises(UnreachableError):
        client(start(DROP), patience_s=0).send(BUNDLE["op"])


@pytest.mark.parametrize(
    "lie", [CASES["sold out"]["outcome"], CASES["overlap"]["outcome"], {"status": "ok"}, {"status": "error"}, []]
)
def test_an_answer_to_something_else_is_not_believed(start: Start, lie: Json) -> None:
    with pytest.raises(VerifyError):
        client(start(lie), patience_s=0).send(BUNDLE["op"])


def test_another_account_s_certificate_is_not_believed(start: Start) -> None:
    with pytest.raises(VerifyError):
        client(start(BUNDLE["outcome"]), patience_s=0, account="rival").send(BUNDLE["op"])


def test_a_local_read_carries_the_highest_token_of_its_partition(start: Start) -> None:
    gateway = start(BUNDLE["outcome"], CASES["repeated key"]["outcome"], {"status": "ok"})
    sender = client(gateway)
    sender.send(BUNDLE["op"])
    sender.send(BUNDLE["op"])
    for partition, after in [("hotel+rail", [BUNDLE["outcome"]["token"]]), ("hotel", None)]:
        sender.send({"op": "read_booking", "partition": partition, "booking": "order-81", "consistency": "local"})
        assert gateway.received[-1].get("after") == after


def test_new_validators_are_believed_only_with_their_handovers(start: Start) -> None:
    gateway = start(LATE["outcome"])
    sender = client(gateway, patience_s=0)
    with pytest.raises(UnknownSetError):
        sender.send(LATE["op"])
    gateway.sets = "decided by the other ledger"
    with pytest.raises(VerifyError, match="handover is not decided"):
        sender.send(LATE["op"])
    gateway.sets = "true"
    assert sender.send(LATE["op"]) == LATE["outcome"]


def lines(*answers: tuple[int, Json]) -> bytes:
    return b"".join(json.dumps({"line": line, **answer}).encode() + b"\n" for line, answer in answers)


def test_a_stream_repeats_only_the_lines_without_a_proven_answer(start: Start) -> None:
    whole, ops = BUNDLE["outcome"], [BUNDLE["op"] | {"wait_ms": wait_ms} for wait_ms in range(6)]
    bare = whole | {"certificate": {name: part for name, part in whole["certificate"].items() if name != "proof"}}
    broken = lines((3, whole), (0, bare), (1, bare | {"holds": []}), (2, error("behind")), (4, error("invalid")))
    first, second = start(broken + b'{"line":5,"sta'), start(lines((2, whole), (1, bare), (0, bare)))
    assert list(client(first, second).send_all(ops)) == [whole, whole, whole, whole, error("invalid"), whole]
    assert (first.received, second.received) == ([ops], [[ops[1], ops[2], ops[5]]])


def test_a_stream_reports_each_doubt(start: Start) -> None:
    ops, busy = [BUNDLE["op"]] * 3, error("overloaded")
    gateway = start(lines((0, {"status": "pending"}), (1, busy)), lines((0, busy), (1, busy)))
    doubted, turned_away, lost = client(gateway, patience_s=1).send_all(ops)
    assert (doubted, turned_away) == ({"status": "pending", "key": "order-81"}, busy)
    assert isinstance(lost, UnreachableError)
    assert list(client(start(error("unauthorized"))).send_all(ops)) == [error("unauthorized")] * 3
