"""How a supplier signs its consent to one option of a booking."""

import json
from typing import NotRequired, TypedDict

from ._native import Signer
from .errors import translated
from .shapes import Leg, Offer
from .verifier import Verifier


class Quote(TypedDict):
    """`option` is the leg with that number in the booking `key`. `replaces` is only for an option with `keep`."""

    partition: str
    account: str
    key: str
    leg: int
    option: Leg
    hold_ms: NotRequired[int]
    replaces: NotRequired[str]
    terms: str
    expires_ms: int
    cancel_until_ms: NotRequired[int]


class OfferSigner:
    """Signs offline, for the verifier's network. `identity` is what belongs in a pool's `offer_keys`."""

    def __init__(self, verifier: Verifier, secret: str) -> None:
        """`secret` is 64 hexadecimal digits, such as the text of a key file from `chimera keygen`."""
        with translated():
            self._signer = Signer(verifier._knowledge, secret)
        self.identity = self._signer.identity()

    def sign(self, quote: Quote) -> Offer:
        with translated():
            offer: Offer = json.loads(self._signer.sign(json.dumps(quote)))
        return offer
