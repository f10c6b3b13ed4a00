"""A recovery of a healthy hotel for late evidence, by docs/recovery-cases.md."""

import time

from restore_steps import collect, note, put_on_sale, save, start_all
from sites import need, said


def recover_again(net, orders, plans):
    """Returns whether a plan was made. If the chain moves on, it plans anew on the validator that has refused."""
    hotel, shop, own = net["hotel"], net["tessera"], [net[name] for name in "abcd"]
    collect(net, [hotel, shop], "again")
    flags = [word for path in (save(net.dir / "late.jsonl", orders), *plans) for word in ("--evidence", path)]
    for attempt in range(6):
        plan = net.dir / f"late{attempt}.plan"
        own[0].stop()
        run = own[0].run("recover", "plan", "--config", "config.toml", "--ledger", "hotel", "--out", plan, *flags)
        note(run.stdout)
        if run.returncode:
            need("needs no recovery" in run.stderr, run.stderr[-500:])
            start_all(own)
            shop.start().ready()
            return False
        hotel.must("recover", "approve", plan, "--genesis", "genesis.json", "--key", "hotel.operator.key")
        for validator in own:
            validator.stop()
            run = validator.run(
                "recover",
                "sign",
                plan,
                "--config",
                "config.toml",
                "--out",
                f"{plan}.{validator.label}",
                "--abandon-earlier",
            )
            validator.start()
            if run.returncode:
                note("REFUSED", attempt, validator.label, run.stderr.splitlines()[-1])
                if attempt == 0:
                    continue  # The first round only brings the ledger to rest.
                own.sort(key=lambda one: one is not validator)
                time.sleep(3)
                break
        else:
            if attempt == 0:
                time.sleep(3)
                continue
            finish = lambda: hotel.run(
                "recover", "finish", plan, *(f"{plan}.{one.label}" for one in own), "--genesis", "genesis.json"
            )
            run = next((run for run in (finish(),) if run.returncode == 0), None) or finish()
            need(run.returncode == 0, f"finish: {said(run)[:500]}")
            put_on_sale(hotel, plan)
            shop.start().ready()
            return True
    need(False, "no plan was signed in six attempts")
