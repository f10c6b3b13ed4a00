"""A file system of the run's own for all disks, so that they can lose what was not synced. It needs root."""

import fcntl
import os
import struct
import subprocess
from pathlib import Path

from net import Net

SHUT_DOWN, WITHOUT_FLUSH = 0x8004587D, 2


def give_own_file_system(net: Net, size: str = "3G") -> None:
    net.kill(net.nodes)
    data, image = net.dir / "data", net.dir / "data.img"
    subprocess.run(["mkfs.ext4", "-q", "-d", data, image, size], check=True, stdout=subprocess.DEVNULL)
    subprocess.run(["mount", "-o", "loop", image, data], check=True)


def drop_own_file_system(directory: Path) -> None:
    subprocess.run(["umount", directory / "data"], check=True)
    (directory / "data.img").unlink()


def cut_power(net: Net, names: list[str]) -> None:
    """Leaves those processes killed, and the disks as they are after a boot."""
    data, image = net.dir / "data", net.dir / "data.img"
    folder = os.open(data, os.O_RDONLY)
    assert os.path.ismount(data) and os.fstat(folder).st_dev != os.stat(image).st_dev
    fcntl.ioctl(folder, SHUT_DOWN, struct.pack("I", WITHOUT_FLUSH))
    os.close(folder)
    net.kill(names)
    subprocess.run(["umount", data], check=True)
    subprocess.run(["mount", "-o", "loop", image, data], check=True)
