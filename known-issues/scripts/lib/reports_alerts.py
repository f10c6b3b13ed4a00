"""Replays real scrapes through deploy/alerts.yml with promtool, so that an hour takes no time."""

import json
import shutil
import subprocess
import tempfile
from pathlib import Path

from stress_net import set_up

PROMTOOL = shutil.which("promtool") or shutil.which("promtool", path="deploy/.tools/debian/usr/bin")
set_up(PROMTOOL, "this needs promtool")


def scrape(*nodes):
    """What Prometheus would store of these processes, by series."""
    samples = {}
    for node in nodes:
        own = f'job="chimera",instance="{node.name}"'
        for line in [*node.call("/metrics").decode().splitlines(), "up 1"]:
            series, _, value = line.rpartition(" ")
            if not line.startswith("#") and "_bucket{" not in line:
                samples[series.replace("{", "{" + own + ",", 1) if "{" in series else f"{series}{{{own}}}"] = value
    return samples


def fired(scrapes):
    """The names of the alerts that ever fire, given one scrape for each minute."""
    series = [
        {"series": name, "values": " ".join(one.get(name, "stale") for one in scrapes)}
        for name in set().union(*scrapes)
    ]
    query = f'count by (alertname) (count_over_time(ALERTS{{alertstate="firing"}}[{len(scrapes)}m]))'
    test = {
        "interval": "1m",
        "input_series": series,
        "promql_expr_test": [{"expr": query, "eval_time": f"{len(scrapes) - 1}m", "exp_samples": []}],
    }
    with tempfile.NamedTemporaryFile("w", suffix=".yml") as file:
        json.dump(
            {"rule_files": [str(Path("deploy/alerts.yml").resolve())], "evaluation_interval": "1m", "tests": [test]},
            file,
        )
        file.flush()
        done = subprocess.run([PROMTOOL, "test", "rules", file.name], capture_output=True, text=True)
    # The test expects none, so promtool's complaint lists them.
    names = sorted({part.split('"')[0] for part in (done.stdout + done.stderr).split('alertname="')[1:]})
    set_up(names or done.returncode == 0, f"promtool: {done.stdout}{done.stderr}")
    return names
