"""Sends operations to gateways, and believes only what their certificates prove."""

import asyncio
import collections
import itertools
import json
import os
import ssl
import threading
from collections.abc import AsyncIterator, Iterable, Iterator, Sequence
from typing import Self, TypeAlias

from ._native import Inbox, Session, pause, resume
from .errors import ChimeraError, error_of, translated
from .shapes import Json, Operation, Outcome
from .verifier import ReadTokens, Verifier, encode

# How many operations `send_all` keeps in flight.
_WINDOW = 2_048
# A wait for replies ends this often, so that Python can handle signals.
_WAIT_MS = 100

Result: TypeAlias = Outcome | ChimeraError

# A lock that another thread holds at a fork would stay locked in the child.
os.register_at_fork(before=pause, after_in_parent=resume, after_in_child=resume)


def _result(kind: str, text: str) -> Result:
    return json.loads(text) if kind == "ok" else error_of(kind, text)


def _outcome(result: Result) -> Outcome:
    if isinstance(result, ChimeraError):
        raise result
    return result


class _Base:
    def __init__(
        self,
        genesis: Json,
        gateways: Sequence[str],
        token: str,
        *,
        charters: Sequence[Json] = (),
        account: str | None = None,
        patience_s: float = 30.0,
        tls: ssl.SSLContext | None = None,
        ca_pem: str | None = None,
    ) -> None:
        """`gateways` are base URLs in order of preference. With `account`, certificates must name that account.

        `charters` are those of the ledgers that have joined since the genesis.

        No attempt starts later than `patience_s` after the first. `ca_pem`, or the authorities that were loaded into
        `tls`, replace the system's certificate authorities.
        """
        if tls and ca_pem is None:
            ca_pem = "".join(map(ssl.DER_cert_to_PEM_cert, tls.get_ca_certs(binary_form=True)))
        self.verifier = Verifier(genesis)
        for charter in charters:
            self.verifier.accept(charter)
        self.read_tokens = ReadTokens(self.verifier)
        # An endless patience has no JSON.
        patience_ms = min(patience_s, threading.TIMEOUT_MAX) * 1e3
        settings = {"gateways": list(gateways), "token": token, "account": account, "ca_pem": ca_pem}
        self._settings = json.dumps({**settings, "patience_ms": patience_ms})
        # By process id, since a session's thread doesn't survive a fork.
        self._sessions: dict[int, Session] = {}
        self._is_closed = False
        self._session()

    def _session(self) -> Session:
        if self._is_closed:
            raise RuntimeError("the client is closed")
        if (session := self._sessions.get(os.getpid())) is None:
            with translated():
                session = self._sessions.setdefault(os.getpid(), Session(self.verifier._knowledge, self._settings))
        return session

    def close(self) -> None:
        """Calls that are still open raise `ChimeraError`."""
        self._is_closed = True
        self._sessions.pop(os.getpid(), None)


class Client(_Base):
    """Blocks its caller. It is safe to share between threads, whose calls it combines."""

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def send(self, op: Operation) -> Outcome:
        """Sends an operation, to one gateway after another, until it has a final answer or patience runs out.

        A `committed` or `refused` outcome has been verified. `pending`, like a `ChimeraError`, means that a write may
        still take effect.
        """
        return _outcome(next(self.send_all([op])))

    def send_all(self, ops: Iterable[Operation]) -> Iterator[Result]:
        """Sends independent operations many at a time, and yields their results in order. It sends as it is iterated.

        Each is retried and verified as by `send`. What `send` would raise is yielded. If `ops` raises, or has one that
        is no JSON, that is raised after the results of those before it.
        """
        inbox, unsent, sent = Inbox(), iter(ops), 0
        replies: dict[int, tuple[str, str]] = {}
        failure: Exception | None = None
        for due in itertools.count():
            try:
                for op in itertools.islice(unsent, due + _WINDOW - sent):
                    self._session().send(encode(op), inbox, sent)
                    sent += 1
            except Exception as error:  # noqa: BLE001 (it is raised below)
                failure, unsent = error, iter(())
            if due == sent:
                break
            while due not in replies:
                replies.update((number, (kind, text)) for number, kind, text in inbox.take(_WAIT_MS))
            yield _result(*replies.pop(due))
        if failure:
            raise failure


class _Calls:
    """The open calls of one event loop. The loop itself watches for their replies, so no task or thread can fail to."""

    def __init__(self, loop: asyncio.AbstractEventLoop) -> None:
        self.loop, self.pid = loop, os.getpid()
        self._inbox, self._numbers = Inbox(has_bell=True), itertools.count()
        self._futures: dict[int, asyncio.Future[Result]] = {}

    def start(self, session: Session, op: Operation) -> asyncio.Future[Result]:
        number = next(self._numbers)
        session.send(encode(op), self._inbox, number)
        if not self._futures:
            self.loop.add_reader(self._inbox.fileno(), self._collect)
        future = self._futures[number] = self.loop.create_future()
        return future

    def _collect(self) -> None:
        for number, kind, text in self._inbox.take(0):
            if not (future := self._futures.pop(number)).cancelled():
                future.set_result(_result(kind, text))
        if not self._futures:
            self.loop.remove_reader(self._inbox.fileno())


class AsyncClient(_Base):
    """For asyncio, on one event loop at a time. Connections and verification run on a thread of the client's own."""

    _calls: _Calls | None = None

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        self.close()

    async def send(self, op: Operation) -> Outcome:
        """As `Client.send`. Cancelling the call doesn't take a write back: treat it as `pending`."""
        return _outcome(await self._start(op))

    async def send_all(self, ops: Iterable[Operation]) -> AsyncIterator[Result]:
        """As `Client.send_all`."""
        window = collections.deque[asyncio.Future[Result]]()
        unsent, failure = iter(ops), None
        while True:
            try:
                window.extend(map(self._start, itertools.islice(unsent, _WINDOW - len(window))))
            except Exception as error:  # noqa: BLE001 (it is raised below)
                failure, unsent = error, iter(())
            if not window:
                break
            yield await window.popleft()
        if failure:
            raise failure

    def _start(self, op: Operation) -> asyncio.Future[Result]:
        loop = asyncio.get_running_loop()
        if self._calls is None or (self._calls.loop, self._calls.pid) != (loop, os.getpid()):
            self._calls = _Calls(loop)
        return self._calls.start(self._session(), op)
