"""Runs the checkout's Python and TypeScript clients, and a mock gateway on loopback."""

from __future__ import annotations

import hashlib
import json
import shutil
import subprocess
import sys
import tempfile
import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

from harness import Json

PYTHON = """
import json, sys
from chimera_client import ChimeraError, Client
job = json.load(sys.stdin)
client = Client(job["genesis"], job["gateways"], job["token"], account=job.get("account"), patience_s=job["patience_s"])
def step(name, *arguments):
    try:
        return client.send(*arguments) if name == "send" else getattr(client.verifier, name)(*arguments) or "valid"
    except ChimeraError:
        return "rejected"
print(json.dumps([step(*each) for each in job["steps"]]))
"""
TYPESCRIPT = """
import { readFileSync } from "node:fs";
import { ChimeraError, Client } from "./dist/src/index.js";
const job = JSON.parse(readFileSync(0));
const [client, results] = [new Client({ ...job, patienceMs: job.patience_s * 1e3 }), []];
for (const [name, ...rest] of job.steps) {
  try { results.push(await (name === "send" ? client : client.verifier)[name](...rest.map((x) => x ?? undefined)) ?? "valid"); }
  catch (error) { if (!(error instanceof ChimeraError)) throw error; results.push("rejected"); }
}
console.log(JSON.stringify(results));
"""


def installed() -> Path:
    """A copy of the whole checkout, since the clients may be built on its Rust crates."""
    listing = subprocess.check_output(
        ["git", "ls-files", "-z", "--cached", "--others", "--exclude-standard"], text=True
    )
    files = [path for path in map(Path, sorted(listing.split("\0"))) if path.is_file()]
    sources = b"".join(path.read_bytes() for path in files if path.parts[0] in ("clients", "crates"))
    root = Path(tempfile.gettempdir()) / f"chimera-clients-{hashlib.sha256(sources).hexdigest()[:16]}"
    home = root / "clients"
    if not (home / "done").exists():
        for path in files:
            (root / path).parent.mkdir(parents=True, exist_ok=True)
            shutil.copy(path, root / path)
        subprocess.run([sys.executable, "-m", "venv", home / "venv"], check=True)
        subprocess.run([home / "venv/bin/pip", "install", "-q", home / "python"], check=True, capture_output=True)
        subprocess.run("npm ci && npm run build", shell=True, cwd=home / "typescript", check=True, capture_output=True)
        (home / "done").touch()
    return home


def run(language: str, genesis: Json, steps: list[list[object]], **settings: object) -> list:
    """Each step is `send`, `verify` or `adopt` with its arguments, and gives an outcome, `valid` or `rejected`."""
    home, job = (
        installed(),
        {
            "genesis": genesis,
            "steps": steps,
            "gateways": ["http://127.0.0.1"],
            "token": "t",
            "patience_s": 0,
            **settings,
        },
    )
    command = (
        [home / "venv/bin/python", "-c", PYTHON]
        if language == "Python"
        else ["node", "--input-type=module", "-e", TYPESCRIPT]
    )
    return json.loads(subprocess.check_output(command, input=json.dumps(job), text=True, cwd=home / "typescript"))


@contextmanager
def mock(answer: Callable[[str, Json | None], Json]) -> Iterator[str]:
    class Handler(BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            reply = json.dumps(answer(self.path, json.loads(body) if body else None)).encode()
            self.send_response(200)
            self.send_header("Content-Length", str(len(reply)))
            self.end_headers()
            self.wfile.write(reply)

        do_GET, log_message = do_POST, lambda *_: None

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield f"http://127.0.0.1:{server.server_port}"
        server.shutdown()
