"""Checks a statement against a feed, that of the account or that of the ledger."""

import json
from collections.abc import Iterable

from . import _native
from .errors import translated
from .shapes import Change, Outcome


def reconcile(
    statement: Outcome, changes: Iterable[Change], earlier: Outcome | None = None, *, own_feed: bool = False
) -> None:
    """Raises `VerifyError` unless the changes lead from the `earlier` statement, or from none, to this one.

    They must be in the feed's order. Those of other heights, accounts and ledgers are passed over. It works offline,
    and verifies no certificate. Give `own_feed` for changes that the account has read itself: its feed repeats a
    ledger's units whenever another's leg changes, which no statement covers and no bill may do.
    """
    with translated():
        _native.reconcile(
            json.dumps(statement), json.dumps(list(changes)), None if earlier is None else json.dumps(earlier), own_feed
        )
