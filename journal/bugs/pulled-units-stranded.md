# Pulled units were stranded

**What happened.** A rival held a flight and a hotel's last two suites, and let the hold expire. The suites had been pulled into `air+hotel`, and stayed there.
A marketplace that the airline doesn't admit can't pull from that partition, so it was told `sold_out` for as long as the operator did nothing.

**Fix.** Under rules 4 a side remembers which units came by a pull, and sends them to the base chain once they have been free for 5 to 10 s.

| Option | Against |
|---|---|
| Let any account pull from a closed partition | It can't see what is there, and may not. |
| Send all free units of a shared pool home | It undoes the operator's placement, so every booking after a quiet spell pulls. |
| Spare the pools that the operator has placed there | One placed room would let a rival strand all the others, which is the same bug. |
| Spare the units that the operator has placed there | A set of units for each pool that was pulled from. Chosen. |
| A time for each unit | Two looks give the same guarantee with one more set for each pool. |

A pull that is followed by its booking costs no further block, since the look is dropped when no pulled unit is free. A solo ledger doesn't look again at units whose release awaits a verdict,
since a block every 5 s would use up its quota in three days.

The claims go home too. Otherwise the limit of three pulls in vain would begin anew each time. They come as an item of their own, since an ordinary claim would keep the unit from all others for a second.

**Limits.** Nothing records which units were pulled under older rules, so those count as placed. For the 5 to 10 s, an account to which the partition is closed is still refused, with that partition in `passed_over`.
