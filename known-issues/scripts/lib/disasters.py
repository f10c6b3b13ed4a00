"""A disaster and its recovery by docs/recovery.md, for one ledger of four validators with a backup on the first."""

import time

from restore_steps import collect, commit, lose_disks, put_on_sale, recover, save, start_all


def order(party, **request):
    return dict(request=request, outcome=commit(party.settle(**request)))


def disaster(net, name, orders, gateways=(), more=()):
    """The hotel loses every disk, recovers, and loads its lists unedited. Returns the plan, and the plan in words."""
    hotel, shop, own = net["hotel"], net["tessera"], [net[name] for name in "abcd"]
    time.sleep(1)
    lose_disks(own)
    disks = collect(net, [hotel, shop], name)
    start_all(own)
    evidence = [save(net.dir / f"{name}.jsonl", orders)] if orders else []
    plan, words = recover(hotel, own, [*evidence, *(disks / label for label in gateways), *more], name=f"{name}.plan")
    put_on_sale(hotel, plan)
    shop.start().ready()
    return plan, words


def booking(shop, key):
    """Its state, and the units of each leg."""
    found = shop.settle(op="read_booking", partition="hotel", booking=key)["booking"]
    return found["state"], [hold["units"] for hold in found.get("holds", [])]
