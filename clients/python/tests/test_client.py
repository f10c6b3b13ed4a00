"""Retries, tokens and validator changes, against gateways on loopback whose answers the test chooses."""

import asyncio
import contextlib
import json
import multiprocessing
import os
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterator
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import TypeAlias

import pytest
from vectors import CASES, VECTORS

from chimera_client import AsyncClient, ChimeraError, Client, UnknownSetError, UnreachableError, VerifyError
from chimera_client.shapes import Json

BUNDLE, LATE = CASES["bundle"], CASES["after two handovers"]
HANG, DROP = object(), object()


class Gateway(ThreadingHTTPServer):
    """Gives its answers in turn, and then repeats the last. An answer may be a function of the request."""

    request_queue_size = 512

    def __init__(self, answers: list[Json]) -> None:
        super().__init__(("127.0.0.1", 0), Handler)
        self.url = f"http://127.0.0.1:{self.server_port}"
        self.answers, self.sets, self.closing = answers, "none", threading.Event()
        self.received: list[Json] = []
        self.streams = 0

    def answer(self, request: Json) -> Json:
        self.received.append(request)
        answer = self.answers[min(len(self.received), len(self.answers)) - 1]
        return answer(request) if callable(answer) else answer


def lines(answers: list[Json]) -> bytes:
    """Last first, since a stream answers in any order."""
    return b"".join(json.dumps({"line": at, **answers[at]}).encode() + b"\n" for at in reversed(range(len(answers))))


class Handler(BaseHTTPRequestHandler):
    server: Gateway

    def do_GET(self) -> None:
        assert self.path.startswith("/v1/sets?partition=hotel%2Brail&after=")
        self.respond(VECTORS["sets"][self.server.sets]["answer"])

    def do_POST(self) -> None:
        assert self.headers["Authorization"] == "Bearer secret"
        requests = list(map(json.loads, self.rfile.read(int(self.headers["Content-Length"])).splitlines()))
        if self.path == "/v1/stream?share_proofs=true":
            self.server.streams += 1
            return self.respond(lines([self.server.answer(request) for request in requests]))
        answer = self.server.answer(requests[0])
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


@pytest.mark.parametrize("code", ["unauthorized", "invalid", "too_large"])
def test_a_lasting_error_does_not_end_the_doubt(start: Start, code: str) -> None:
    with pytest.raises(ChimeraError, match="may take effect"):
        client(start({"status": "pending"}), start(error(code))).send(BUNDLE["op"])


def test_half_of_a_surrogate_pair_is_invalid(start: Start) -> None:
    outcome = client(start()).send(BUNDLE["op"] | {"traveler": "R\ud83d"})
    assert outcome["error"]["code"] == "invalid"


def test_no_answer_raises(start: Start) -> None:
    with pytest.raises(UnreachableError):
        client(start(DROP), patience_s=0).send(BUNDLE["op"])


@pytest.mark.parametrize(
    "lie", [CASES["sold out"]["outcome"], CASES["overlap"]["outcome"], {"status": "ok"}, {"status": "error"}]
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


def test_a_set_that_is_known_to_have_retired_answers_nothing_new(start: Start) -> None:
    sender = client(start(BUNDLE["outcome"]), patience_s=0)
    assert sender.verifier.retired(sender.send(BUNDLE["op"])) == []
    sender.verifier.adopt(VECTORS["sets"]["true"]["answer"])
    assert sender.verifier.retired(BUNDLE["outcome"]) == [{"ledger": "hotel", "epoch": 0}]
    with pytest.raises(VerifyError, match="retired"):
        sender.send(BUNDLE["op"])


def test_unsigned_fields_are_not_passed_on(start: Start) -> None:
    assert client(start(BUNDLE["outcome"] | {"paid": True})).send(BUNDLE["op"]) == BUNDLE["outcome"]


def read(number: int) -> Json:
    return {"op": "read_booking", "partition": "hotel", "booking": str(number)}


def echo(request: Json) -> Json:
    return {"status": "ok", "height": int(request["booking"])}


def test_many_operations_share_requests_and_come_back_in_order(start: Start) -> None:
    gateway, ops = start(echo), [read(number) for number in range(3_000)]
    assert list(client(gateway).send_all(ops)) == list(map(echo, ops))
    assert 0 < gateway.streams < 1_000
    [lost] = client(start(DROP), patience_s=0).send_all([BUNDLE["op"]])
    assert isinstance(lost, UnreachableError)


def test_asyncio_calls_run_side_by_side_on_any_loop(start: Start) -> None:
    gateway, ops = start(echo), [read(number) for number in range(3_000)]
    sender = AsyncClient(VECTORS["genesis"], [gateway.url], "secret")

    async def both_ways() -> None:
        assert await asyncio.gather(*map(sender.send, ops)) == list(map(echo, ops))
        assert [result async for result in sender.send_all(ops)] == list(map(echo, ops))

    asyncio.run(both_ways())
    asyncio.run(both_ways())


def test_an_asyncio_call_can_be_cancelled_and_closing_ends_the_others(start: Start) -> None:
    async def give_up(url: str) -> None:
        async with AsyncClient(VECTORS["genesis"], [url], "secret") as sender:
            with pytest.raises(TimeoutError):
                await asyncio.wait_for(sender.send(BUNDLE["op"]), 0.1)
            waiting = asyncio.create_task(sender.send(BUNDLE["op"] | {"wait_ms": 600_000}))
            await asyncio.sleep(0.1)
        with pytest.raises(ChimeraError, match="closed"):
            await waiting

    asyncio.run(give_up(start(HANG).url))


@pytest.mark.filterwarnings("ignore::DeprecationWarning")
def test_a_client_works_on_both_sides_of_a_fork(start: Start) -> None:
    sender = client(start(echo))
    sender.send(read(1))
    child = multiprocessing.get_context("fork").Process(target=lambda: sys.exit(sender.send(read(7))["height"]))
    child.start()
    child.join(30)
    assert (child.exitcode, sender.send(read(2))["height"]) == (7, 2)


@pytest.mark.filterwarnings("ignore::DeprecationWarning")
def test_a_forked_process_can_drop_the_client_that_it_inherited(start: Start) -> None:
    senders = [client(start(echo))]
    senders[0].send(read(1))

    def work() -> None:
        # When a thread with so large a stack ends, glibc unmaps those that the parent's threads had.
        threading.stack_size(64 << 20)
        threading.Thread().start()
        while len(os.listdir("/proc/self/task")) > 1:
            time.sleep(0.01)
        senders.clear()

    child = multiprocessing.get_context("fork").Process(target=work)
    child.start()
    child.join(30)
    assert child.exitcode == 0


@pytest.mark.filterwarnings("ignore::DeprecationWarning")
def test_a_fork_inherits_no_lock_of_a_thread_that_is_verifying(start: Start) -> None:
    sender, done = client(start(BUNDLE["outcome"])), threading.Event()

    def keep_verifying() -> None:
        while not done.is_set():
            with contextlib.suppress(VerifyError):
                sender.verifier.adopt(VECTORS["sets"]["decided by the other ledger"]["answer"])

    threading.Thread(target=keep_verifying).start()
    children = [multiprocessing.get_context("fork").Process(target=sender.send, args=[BUNDLE["op"]]) for _ in range(8)]
    try:
        for child in children:
            time.sleep(0.01)
            child.start()
        for child in children:
            child.join(30)
            assert child.exitcode == 0
    finally:
        done.set()
        for child in children:
            child.kill()


SEND = "await AsyncClient(genesis, [url], 'secret').send(op)"
AFTER_THE_MAIN_THREAD = f"""
async def main():
    await asyncio.sleep(0.3)
    print(({SEND})["height"])
threading.Thread(target=asyncio.run, args=[main()]).start()
"""
WHILE_TASKS_ARE_CANCELLED = """
sender = AsyncClient(genesis, [url], "secret")
async def book():
    try:
        await sender.send(op | {"booking": "0"})
    finally:
        print((await sender.send(op))["height"])
async def main():
    main.task = asyncio.create_task(book())
    await asyncio.sleep(0.3)
asyncio.run(main())
"""


@pytest.mark.parametrize("program", [AFTER_THE_MAIN_THREAD, *[WHILE_TASKS_ARE_CANCELLED] * 4])
def test_an_asyncio_call_ends_while_the_program_does(start: Start, program: str) -> None:
    url = start(lambda request: HANG if request["booking"] == "0" else echo(request)).url
    head = "import asyncio, threading\nfrom chimera_client import AsyncClient\n"
    head += f"genesis, url, op = {(VECTORS['genesis'], url, read(7))!r}\n"
    assert subprocess.check_output([sys.executable, "-c", head + program], timeout=30, text=True) == "7\n"


def test_the_results_before_an_operation_that_is_no_json_are_yielded(start: Start) -> None:
    url, ops = start(echo).url, [read(1), read(2), read(3) | {"booking": object()}, read(4)]
    results: list[Json] = []

    async def with_asyncio() -> None:
        async for result in AsyncClient(VECTORS["genesis"], [url], "secret").send_all(ops):
            results.append(result)

    with pytest.raises(TypeError):
        results.extend(Client(VECTORS["genesis"], [url], "secret").send_all(ops))
    with pytest.raises(TypeError):
        asyncio.run(with_asyncio())
    assert results == [echo(op) for op in ops[:2]] * 2


def test_an_operation_s_size_is_that_of_its_utf_8(start: Start) -> None:
    pools = [f"{'Ж' * 50}{number}" for number in range(1_024)]
    op: Json = {"op": "search", "partition": "hotel", "ledger": "hotel", "pools": pools}
    assert client(start({"status": "ok"})).send(op) == {"status": "ok"}


def test_the_environment_s_proxy_is_sent_nothing(start: Start, monkeypatch: pytest.MonkeyPatch) -> None:
    proxy = start(echo)
    for name in ("HTTP_PROXY", "http_proxy", "ALL_PROXY"):
        monkeypatch.setenv(name, proxy.url)
    for name in ("NO_PROXY", "no_proxy"):
        monkeypatch.delenv(name, raising=False)
    assert (client(start(echo)).send(read(1))["height"], proxy.received) == (1, [])


def test_names_are_composed_and_64_bit_integers_are_exact(start: Start) -> None:
    gateway = start({"status": "ok", "height": 2**64 - 1})
    op: Json = {"op": "read_pool", "partition": "hotel", "ledger": "hotel", "pool": "Zu\u0308rich", "wait_ms": 600_000}
    assert client(gateway).send(op)["height"] == 2**64 - 1
    assert gateway.received == [op | {"pool": "Z\u00fcrich"}]
    assert client(gateway).send(op | {"wait_ms": 2**64 - 1})["error"]["message"].endswith(f"not {2**64 - 1}")
