"""Sends operations to gateways, and believes only what their certificates prove."""

import contextlib
import itertools
import json
import random
import ssl
import time
from collections.abc import Sequence
from typing import Self, cast

import httpx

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
        headers = {"Authorization": f"Bearer {token}", "Accept-Encoding": "identity"}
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
        request, deadline, in_doubt = self._with_token(op), time.monotonic() + self._patience_s, False
        first, count = self._preferred, len(self._gateways)
        result: Outcome | ChimeraError
        for attempt in itertools.count():
            gateway, retry_after_s = (first + attempt) % count, 0.0
            try:
                result, retry_after_s = self._attempt(self._gateways[gateway], request)
            except ChimeraError as error:
                result = error
            if isinstance(result, ChimeraError) or result["status"] == "pending":
                in_doubt = True
            elif result["status"] != "error" or result["error"]["code"] not in _TRANSIENT:
                self._preferred = gateway
                return result
            # The next gateway is tried at once when the first is gone. Jitter keeps clients from retrying in step.
            pause = min(_PAUSE_FIRST_S * 2 ** min(attempt, 8), _PAUSE_MAX_S) * random.uniform(0.5, 1)
            pause = 0 if attempt == 0 and isinstance(result, ChimeraError) else pause
            if pause >= (time_left := deadline - time.monotonic()):
                break
            # `Retry-After` speaks for one gateway, so it matters once all have been asked.
            time.sleep(min(max(pause, retry_after_s), time_left) if (attempt + 1) % count == 0 else pause)
        if isinstance(result, ChimeraError):
            raise result
        # An error says that nothing changed, which is untrue if an earlier attempt may yet commit.
        if in_doubt and "key" in request and result["status"] == "error":
            return {"status": "pending", "key": request["key"]}
        return result

    def _with_token(self, op: Json) -> Json:
        """A linearizable read needs no token: it includes everything that was answered before it began."""
        after = op.get("after", [])
        token = (
            op.get("consistency") == "local" and len(after) < _AFTER_MAX and self.read_tokens.latest(op["partition"])
        )
        return {**op, "after": [*after, token]} if token else op

    def _attempt(self, url: str, request: Json) -> tuple[Outcome, float]:
        wait_s = request.get("wait_ms", _WAIT_MS_DEFAULT) / 1e3 + _SILENCE_MAX_S
        outcome, retry_after_s = self._fetch(f"{url}/v1/ops", wait_s, request)
        with untrusted():
            status = outcome["status"]
            require(status != "error" or isinstance(outcome["error"]["code"], str), "an error has no code")
            if status not in ("pending", "error"):
                if status != "ok" or "key" in request:
                    self._verify(url, request, outcome)
                self.read_tokens.note(outcome.get("token", ""))
        return cast(Outcome, outcome), retry_after_s

    def _verify(self, url: str, request: Json, outcome: Json) -> None:
        wanted = outcome.get("assurance") != "overlap" or request.get("assurance") == "overlap"
        require(wanted, "the outcome has overlap assurance, which the operation did not accept")
        with contextlib.suppress(UnknownSetError):
            return self.verifier.verify(outcome, request, self._account)
        query = httpx.QueryParams(partition=outcome["partition"])
        self.verifier.adopt(self._fetch(f"{url}/v1/sets?{query}", _GET_MAX_S)[0])
        self.verifier.verify(outcome, request, self._account)

    def _fetch(self, url: str, wait_s: float, content: Json = None) -> tuple[Json, float]:
        """Returns the answer's JSON and its `Retry-After`."""
        timeout, deadline = httpx.Timeout(wait_s, connect=_CONNECT_MAX_S), time.monotonic() + wait_s
        body = bytearray()
        try:
            with self._http.stream("GET" if content is None else "POST", url, json=content, timeout=timeout) as reply:
                for chunk in reply.iter_raw():
                    body += chunk
                    if len(body) > _RESPONSE_BYTES_MAX or time.monotonic() > deadline:
                        raise UnreachableError(f"no answer from {url}: it is too long or too slow")
        except httpx.HTTPError as error:
            raise UnreachableError(f"no answer from {url}: {error!r}") from error
        try:
            retry_after = reply.headers.get("Retry-After", "")
            return json.loads(body), float(retry_after) if retry_after.isdecimal() else 0.0
        except (ValueError, RecursionError) as error:
            raise UnreachableError(f"no answer from {url}: HTTP {reply.status_code} without JSON") from error
