"""Faults that fall between the steps of changes, and the loss of the hotel's disks."""

import signal
import time
from random import Random

import restore_steps
from sites import Party, Site
from trips.load import Load

HOTEL = "abcd"


class Faults:
    def __init__(self, net: Site, shops: list[Party], rng: Random) -> None:
        self.net, self.shops, self.rng, self.hotel = net, shops, rng, [net[name] for name in HOTEL]

    def run(self, seconds: float) -> None:
        """Kills one gateway or both, or one of the hotel's validators, or has a ledger go dark."""
        net, rng, end = self.net, self.rng, time.monotonic() + seconds
        while time.monotonic() < end:
            time.sleep(rng.uniform(1.5, 3))
            dark = [[net["f"]], [net["r"]], self.hotel[:2]]
            victims = rng.choice([[rng.choice(self.shops)], self.shops, [rng.choice(self.hotel)], rng.choice(dark)])
            for party in victims:
                party.stop(signal.SIGKILL)
            time.sleep(rng.uniform(3, 7) if victims in dark else 0.3)
            for party in victims:
                party.start()
            for party in victims:
                party.ready()

    def back_up(self) -> None:
        restore_steps.back_up(self.hotel[0])

    def lose_hotel(self) -> None:
        restore_steps.lose_disks(self.hotel)

    def recover(self, load: Load) -> None:
        """By docs/recovery.md, with every gateway's disk."""
        operator = self.net["hotel"]
        disks = restore_steps.collect(self.net, [operator, *self.shops])
        restore_steps.start_all(self.hotel)
        plan, _ = restore_steps.recover(operator, self.hotel, [disks])
        restore_steps.put_on_sale(operator, plan)
        for shop in self.shops:
            shop.start().ready()
        load.recovered.add("hotel")
