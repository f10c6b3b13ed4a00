"""Open-loop load on streams, and control of the cores that a network's processes may use. Needs Linux."""

import heapq
import itertools
import json
import os
import select
import socket
import time

from record_net import operate


def leg(ledger, *pools, **fields):
    return {"ledger": ledger, "pools": list(pools), "count": 1, **fields}


def kind(answer):
    """`committed`, `sold_out`, `pending`, `overloaded` and so on."""
    status = answer["status"]
    return answer["error"]["code"] if status == "error" else answer["reason"] if status == "refused" else status


def confine(net, cores, names=None):
    """Every thread of these processes runs only on these cores from now on."""
    for node in (net.nodes[name] for name in names or net.nodes if net.nodes[name].pidfd is not None):
        for thread in os.listdir(f"/proc/{node.child.pid}/task"):
            try:
                os.sched_setaffinity(int(thread), cores)
            except ProcessLookupError:
                pass


class Stream:
    """One request to /v1/stream that stays open."""

    def __init__(self, net, name):
        node = net.nodes[name]
        host, port = node.url[7:].split(":")
        self.link = socket.create_connection((host, int(port)))
        self.link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.link.sendall(
            f"POST /v1/stream?share_proofs=true HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {net.tokens[node.party]}\r\n"
            "Transfer-Encoding: chunked\r\n\r\n".encode()
        )
        self.link.setblocking(False)
        self.lines, self.out, self.raw, self.text, self.has_head, self.count, self.open = (
            [],
            b"",
            b"",
            b"",
            False,
            0,
            {},
        )

    def fileno(self):
        return self.link.fileno()

    def send(self, op, then):
        self.lines.append((op if isinstance(op, str) else json.dumps(op)) + "\n")
        self.open[self.count] = then
        self.count += 1

    def write(self):
        if self.lines and not self.out:
            data, self.lines = "".join(self.lines).encode(), []
            self.out = b"%x\r\n%s\r\n" % (len(data), data)
        self.out = self.out[self.link.send(self.out) :]

    def read(self):
        if not (data := self.link.recv(1 << 20)):
            raise ConnectionResetError
        raw, at = self.raw + data, 0
        if not self.has_head and b"\r\n\r\n" in raw:
            if not raw.startswith(b"HTTP/1.1 200"):
                raise ConnectionResetError
            self.has_head, at = True, raw.index(b"\r\n\r\n") + 4
        while (
            self.has_head
            and (end := raw.find(b"\r\n", at)) >= 0
            and len(raw) >= end + 4 + (size := int(raw[at:end], 16))
        ):
            self.text, at = self.text + raw[end + 2 : end + 2 + size], end + 4 + size
        *lines, self.text = self.text.split(b"\n")
        self.raw = raw[at:]
        for answer in map(json.loads, filter(bytes.strip, lines)):
            if "line" in answer:
                self.open.pop(answer["line"])(answer)


class Loop:
    """Runs timers and streams on one thread. Times count from its creation."""

    def __init__(self, net):
        self.net, self.began, self.timers, self.order, self.streams = net, time.monotonic(), [], itertools.count(), {}

    def now(self):
        return time.monotonic() - self.began

    def at(self, second, action, *arguments):
        heapq.heappush(self.timers, (second, next(self.order), action, arguments))

    def every(self, rate, start, end, action):
        """Calls `action(n)` so many times a second."""

        def call(n):
            if start + (n + 1) / rate < end:
                self.at(start + (n + 1) / rate, call, n + 1)
            action(n)

        self.at(start, call, 0)

    def send(self, gateway, op, then=lambda answer: None, client=0):
        """Each client has a connection of its own. If that breaks, the answer has the status `lost`."""
        try:
            if (gateway, client) not in self.streams:
                self.streams[gateway, client] = Stream(self.net, gateway)
            self.streams[gateway, client].send(op, then)
        except OSError:
            self.at(self.now(), then, {"status": "lost"})

    def run(self, until):
        """Returns at that time, or sooner if nothing is left to do."""
        while self.now() < until and (self.timers or any(stream.open for stream in self.streams.values())):
            now = self.now()
            while self.timers and self.timers[0][0] <= now:
                _, _, action, arguments = heapq.heappop(self.timers)
                action(*arguments)
            streams = list(self.streams.values())
            readable, writable, _ = select.select(
                streams, [stream for stream in streams if stream.lines or stream.out], [], 0
            )
            for key, stream in list(self.streams.items()):
                try:
                    stream in writable and stream.write()
                    stream in readable and stream.read()
                except OSError:
                    self.streams.pop(key).link.close()
                    for then in stream.open.values():
                        then({"status": "lost"})
            time.sleep(0.003)

    def close(self):
        while self.streams:
            self.streams.popitem()[1].link.close()


def ledgers_table(ledgers):
    """Four validators in four regions, each of which serves every ledger."""
    regions = ("us-east", "eu-west", "us-west", "eu-central")
    return f"name,region,{','.join(ledgers)}\n" + "".join(
        f"{name},{region}{',25' * len(ledgers)}\n" for name, region in zip("abcd", regions)
    )


def lone_gateway(net):
    """Stops all of the marketplace's gateways but one, and returns its name."""
    first, *rest = net.gateways("marketplace")
    net.kill(rest)
    return first


def share(net, ledger, pools, units, **rules):
    """Stocks shared pools on the base chain."""
    operate(net, ledger, "stock", pools=pools, units=f"0-{units - 1}", partition=ledger)
    operate(net, ledger, "set_rules", pools=pools, rules={"shared": True, **rules})
