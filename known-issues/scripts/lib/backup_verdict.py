"""backup_site, with a verdict that tells a failed set-up from a broken promise."""

import sys
import traceback
from collections.abc import Callable
from typing import NoReturn

sys.dont_write_bytecode = True
from backup_site import BINARY, CONTROL, Site, bundle, note, set_up, site, table, units, within  # noqa: E402,F401


def main(story: Callable[[], tuple[bool, str]]) -> NoReturn:
    try:
        holds, line = story()
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    print(line)
    sys.exit(0 if holds else 1)
