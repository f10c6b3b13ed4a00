"""Has `chimera check` judge a history."""

import json
import subprocess
from pathlib import Path


def check(chimera: Path, history: Path) -> str:
    command = [str(chimera), "check", str(history), "--scope", "all", "--json"]
    result = subprocess.run(command, capture_output=True, text=True)
    if result.returncode == 0:
        return "check ok"
    verdicts = json.loads(result.stdout)["promises"] if result.stdout else {}
    broken = [
        f"{name} x{v['violations']} {v['examples'][0]['message']}" for name, v in verdicts.items() if v["examples"]
    ]
    return f"check FAILED: {'; '.join(broken)[:240] or result.stderr[-240:]}"
