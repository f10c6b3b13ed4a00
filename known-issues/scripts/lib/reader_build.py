"""Links a program of this folder against the libraries that `cargo build --release` left."""

import subprocess
from pathlib import Path

from harness import BINARY, require


def build(file, directory):
    deps, source, externs = BINARY.parent / "deps", Path(__file__).with_name(file), []
    for name in ("borsh", "chimera_consensus", "chimera_net", "chimera_node", "chimera_types"):
        found = sorted(deps.glob(f"lib{name}-*.rlib"), key=lambda path: path.stat().st_mtime)
        require(found, f"no library {name} in {deps}")
        externs.append(f"--extern={name}={found[-1]}")
    flags = ["--edition=2024", "-Copt-level=1", "-Clto=thin", "-Cpanic=abort", f"-Ldependency={deps}"]
    run = subprocess.run(
        ["rustc", *flags, *externs, source, "-o", directory / source.stem], capture_output=True, text=True
    )
    require(run.returncode == 0, run.stderr[-3000:])
    return directory / source.stem
