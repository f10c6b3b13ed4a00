"""A small network of four ledgers, its commands as a real site runs them, and the Python client's checkout example."""

import json
import os
import subprocess
import sys
import traceback
import urllib.error
import urllib.request
from contextlib import contextmanager

from reports_net import BINARY, OPENER, setup

LEDGERS = "name,region,rail,hotel,air,ferry\n" + "".join(f"v{n},eu-west,25,25,25,25\n" for n in range(1, 5))


def _failed_set_up(*error):
    traceback.print_exception(*error)
    print("set-up failed: an exception", flush=True)
    os._exit(2)


sys.excepthook = _failed_set_up


def said(result):
    return " ".join((result.stdout + result.stderr).split())


def must(result):
    setup(result.returncode == 0, f"{result.args[1]}: {said(result)}")
    return result


def load(net, text, *flags):
    path = net.dir.parent / "stock.csv"
    path.write_text(text)
    return net.command("stock", "import", path, *flags)


def with_token(net, url, token, *arguments):
    """Runs a command as on a real network."""
    env = {
        "CHIMERA_URL": url,
        "CHIMERA_GENESIS": net.info["genesis"],
        "CHIMERA_TOKEN": token,
        "XDG_CACHE_HOME": str(net.dir.parent),
    }
    return subprocess.run([BINARY, *map(str, arguments)], env=env, capture_output=True, text=True, timeout=120)


def python_with_client():
    """CHIMERA_PYTHON may name an interpreter that has this checkout's client and aiohttp. Otherwise they are installed."""
    if "CHIMERA_PYTHON" in os.environ:
        return os.environ["CHIMERA_PYTHON"]
    import clients

    python = clients.installed() / "venv/bin/python"
    if subprocess.run([python, "-c", "import aiohttp"], capture_output=True).returncode:
        subprocess.run([python, "-m", "pip", "install", "-q", "aiohttp"], check=True)
    return python


@contextmanager
def checkout(net):
    """Yields a function that sends the example a request, and returns its status and answer."""
    command = [python_with_client(), "clients/python/examples/checkout.py", net.dir, net.dir.parent / "orders.db"]
    service = subprocess.Popen(command, stdout=subprocess.PIPE, text=True)
    try:
        url = service.stdout.readline().strip()
        setup(url.startswith("http://127.0.0.1:"), "the checkout example did not start")

        def call(method, path, body=None):
            request = urllib.request.Request(url + path, body and json.dumps(body).encode(), method=method)
            try:
                reply = OPENER.open(request, timeout=60)
            except urllib.error.HTTPError as error:
                reply = error
            return reply.status, json.loads(reply.read())

        yield call
    finally:
        service.kill()
        service.wait()
