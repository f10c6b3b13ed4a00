"""Sends operations to gateways, and believes only what their certificates prove."""

import contextlib
import itertools
import json
import random
import ssl
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from typing import Self, TypeAlias, cast

import httpx

from ._stream import answers_in, batches, encode
from .errors import ChimeraError, UnknownSetError, UnreachableError, require, untrusted
from .shapes import Json, Operation, Outcome
from .tokens import ReadTokens
from .verifier import Verifier

_WAIT_MS_DEFAULT = 10_000
# How long past its `wait_ms` an attempt may go unanswered before the gateway counts as lost.
_SILENCE_MAX_S = 2.0
_CONNECT_MAX_S = 3.0
_GET_MAX_S = 10.0
_PAUSE_FIRST_S = 0.05
_PAUSE_MAX_S = 1.0
_RESPONSE_BYTES_MAX = 256 << 20
_AFTER_MAX = 64
_TRANSIENT = ("overloaded", "partition_unavailable", "behind")

Result: TypeAlias = Outcome | ChimeraError
# An answer or an error for each request, and the `Retry-After`.
_Reply: TypeAlias = tuple[list[Json], float]


class Client:
    """Safe to share between threads.

    `gateways` are base URLs in order of preference. With `account`, certificates must name that account. No attempt
    starts later than `patience_s` after the first. `tls` replaces the default certificate authorities.
    """

    def __init__(
        self,
        genesis: Json,
        gateways: Sequence[str],
        token: str,
        *,
        account: str | None = None,
        patience_s: float = 30.0,
        tls: ssl.SSLContext | None = None,
    ) -> None:
        if not gateways or not all(url.startswith(("http://", "https://")) for url in gateways):
            raise ValueError("gateways must be a list of http:// or https:// URLs")
        if not (token.isascii() and token.isprintable()):
            raise ValueError("the token holds a character that a header cannot")
        self.verifier = Verifier(genesis)
        self.read_tokens = ReadTokens(self.verifier.network)
        self._gateways = [url.rstrip("/") for url in gateways]
        self._account, self._patience_s, self._preferred = account, patience_s, 0
        headers = {
            "Authorization": f"Bearer {token}",
            "Accept-Encoding": "identity",
            "Content-Type": "application/json",
        }
        self._http = httpx.Client(headers=headers, verify=tls or True)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        self._http.close()

    def send(self, op: Operation) -> Outcome:
        """Sends an operation, to one gateway after another, until it has a final answer or patience runs out.

        A `committed` or `refused` outcome has been verified. `pending`, like a `ChimeraError`, means that a write may
        still take effect.
        """
        [result] = self._settle([self._with_token(op)], self._post_one)
        if isinstance(result, ChimeraError):
            raise result
        return result

    def send_all(self, ops: Iterable[Operation]) -> Iterator[Result]:
        """Sends independent operations many at a time, and yields their results in order. It sends as it is iterated.

        Each is retried and verified as by `send`. What `send` would raise is yielded.
        """
        for batch in batches(map(self._with_token, ops)):
            yield from self._settle(batch, self._post_many)

    def _settle(self, requests: list[Json], post: Callable[[str, list[Json]], _Reply]) -> list[Result]:
        """Repeats whichever requests have no final answer."""
        deadline, first, count = time.monotonic() + self._patience_s, self._preferred, len(self._gateways)
        results: dict[int, Result] = {}
        unsettled, in_doubt = list(range(len(requests))), set[int]()
        for attempt in itertools.count():
            gateway = (first + attempt) % count
            answers, retry_after_s = post(self._gateways[gateway], [requests[at] for at in unsettled])
            for at, answer in zip(unsettled, answers, strict=True):
                result = results[at] = self._believe(self._gateways[gateway], requests[at], answer)
                if isinstance(result, ChimeraError) or result["status"] == "pending":
                    in_doubt.add(at)
            unsettled = [at for at in unsettled if _is_worth_repeating(results[at])]
            if not unsettled:
                self._preferred = gateway
                break
            # The next gateway is tried at once when the first is gone. Jitter keeps clients from retrying in step.
            pause = min(_PAUSE_FIRST_S * 2 ** min(attempt, 8), _PAUSE_MAX_S) * random.uniform(0.5, 1)
            pause = 0 if attempt == 0 and isinstance(results[unsettled[0]], ChimeraError) else pause
            if pause >= (time_left := deadline - time.monotonic()):
                break
            # `Retry-After` speaks for one gateway, so it matters once all have been asked.
            time.sleep(min(max(pause, retry_after_s), time_left) if (attempt + 1) % count == 0 else pause)
        for at in in_doubt:
            results[at] = _after_doubt(requests[at], results[at])
        return list(results.values())

    def _with_token(self, op: Json) -> Json:
        """A linearizable read needs no token: it includes everything that was answered before it began."""
        after = op.get("after", [])
        token = (
            op.get("consistency") == "local" and len(after) < _AFTER_MAX and self.read_tokens.latest(op["partition"])
        )
        return {**op, "after": [*after, token]} if token else op

    def _post_one(self, url: str, requests: list[Json]) -> _Reply:
        try:
            answer, retry_after_s = self._fetch(f"{url}/v1/ops", _wait_s(requests), encode(requests[0]))
        except ChimeraError as error:
            return [error], 0.0
        return [answer], retry_after_s

    def _post_many(self, url: str, requests: list[Json]) -> _Reply:
        """Keeps the answers that came before a stream broke."""
        body, problem = bytearray(), f"no answer from {url}: the stream ended without one"
        try:
            lines = b"\n".join(map(encode, requests))
            self._download(f"{url}/v1/stream?share_proofs=true", _wait_s(requests), lines, body)
        except UnreachableError as error:
            problem = str(error)
        return answers_in(body, len(requests), UnreachableError(problem)), 0.0

    def _believe(self, url: str, request: Json, answer: Json) -> Result:
        if isinstance(answer, ChimeraError):
            return answer
        try:
            with untrusted():
                status = answer["status"]
                require(status != "error" or isinstance(answer["error"]["code"], str), "an error has no code")
                if status not in ("pending", "error"):
                    if status != "ok" or "key" in request:
                        self._verify(url, request, answer)
                    self.read_tokens.note(answer.get("token", ""))
        except ChimeraError as error:
            return error
        return cast(Outcome, answer)

    def _verify(self, url: str, request: Json, outcome: Json) -> None:
        wanted = outcome.get("assurance") != "overlap" or request.get("assurance") == "overlap"
        require(wanted, "the outcome has overlap assurance, which the operation did not accept")
        with contextlib.suppress(UnknownSetError):
            return self.verifier.verify(outcome, request, self._account)
        query = httpx.QueryParams(partition=outcome["partition"])
        self.verifier.adopt(self._fetch(f"{url}/v1/sets?{query}", _GET_MAX_S)[0])
        self.verifier.verify(outcome, request, self._account)

    def _fetch(self, url: str, wait_s: float, content: bytes | None = None) -> tuple[Json, float]:
        """Returns the answer's JSON and its `Retry-After`."""
        body = bytearray()
        reply = self._download(url, wait_s, content, body)
        try:
            retry_after = reply.headers.get("Retry-After", "")
            return json.loads(body), float(retry_after) if retry_after.isdecimal() else 0.0
        except (ValueError, RecursionError) as error:
            raise UnreachableError(f"no answer from {url}: HTTP {reply.status_code} without JSON") from error

    def _download(self, url: str, wait_s: float, content: bytes | None, body: bytearray) -> httpx.Response:
        timeout, deadline = httpx.Timeout(wait_s, connect=_CONNECT_MAX_S), time.monotonic() + wait_s
        try:
            with self._http.stream("POST" if content else "GET", url, content=content, timeout=timeout) as reply:
                for chunk in reply.iter_raw():
                    body += chunk
                    if len(body) > _RESPONSE_BYTES_MAX or time.monotonic() > deadline:
                        raise UnreachableError(f"no answer from {url}: it is too long or too slow")
        except httpx.HTTPError as error:
            raise UnreachableError(f"no answer from {url}: {error!r}") from error
        return reply


def _wait_s(requests: list[Json]) -> float:
    return max(int(request.get("wait_ms", _WAIT_MS_DEFAULT)) for request in requests) / 1e3 + _SILENCE_MAX_S


def _is_worth_repeating(result: Result) -> bool:
    if isinstance(result, ChimeraError) or result["status"] == "pending":
        return True
    return result["status"] == "error" and result["error"]["code"] in _TRANSIENT


def _after_doubt(request: Json, last: Result) -> Result:
    """An error says that nothing changed, which is untrue if an earlier attempt may yet commit."""
    if "key" not in request or isinstance(last, ChimeraError) or last["status"] != "error":
        return last
    if last["error"]["code"] == "unauthorized":
        return ChimeraError(f"unauthorized, after an attempt that may take effect: {last['error'].get('message')}")
    return {"status": "pending", "key": request["key"]} if _is_worth_repeating(last) else last
