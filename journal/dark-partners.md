# Going solo, and merging again, within 3 s

**Problem.** With a partner dark, units should be home and sold within 3 s, also when it flaps, and bundles should resume within 3 s of its
return. Real processes took 1.7 to 7.4 s for the first, and grew slower from the third outage on.

## Where the time went

These are ms from the cut, from the logs and the history of `chimera faults --wan --faults dark --ledger air --fault-ms 4000 --rate 300`
on `small`, with a load average of about 100 on 32 cores.

| Stage | Usual | In the worst outage |
|---|--:|--:|
| The blocks in flight are decided, and then the deadline runs out | 1,200 | up to 2,800 |
| A second deadline passes without a certificate for the next term | 1,000 | 2,300 |
| The solo round opens and decides the move | 500 | 500 |
| The base chain imports the unit and sells it | 300 | 300 |

After the return, connections took 300 ms. Then the ledger that had been dark often entered a solo round of its own, since its votes
for the term and for the round arrived together, and stayed there for at least 500 ms. The merge and the first bundle took another 1,000.

## Each change's gain

The machine was too noisy to tell the changes apart, so `chimera-wansim` got the fault `dark-partner`: three outages of 3.5 s, 3 s apart,
among the validators of `tessera`. Cells are the longest wait for own business in ms, for seeds 0 to 3, with `--noisy --transport datagrams
--rate 5000 --seconds 20`. Over 3,500 means that the partner was back first.

| Change | |
|---|---|
| None | 4,026, 4,255, 4,749, 4,254 |
| 1 alone: half a timeout for the term's certificate, if the leader has said that the partner is absent | 4,291, 6,225, 4,716, 4,349 |
| 2 alone: a leader's silence of over 2 s is no stall | 3,391, 3,380, 4,570, 4,004 |
| 1 and 2 | 2,133, 3,015, 2,410, 2,135 |
| and 3: a vote for the term stands through the first solo rounds | 2,131, 2,168, 2,115, 2,113 |
| and 4: former standbys don't allow for unseen progress while the partner is absent | 2,149, 2,430, 2,152, 2,479 |
| and 5: nor does anybody wait for a repair of the route | 1,855, 1,867, 2,159, 2,200 |

Bundles resumed after 0.7 to 0.9 s in the last row, and after 0.8 to 1.2 s in the first.

- **The flapping was the failure detector's.** Two leaders in a row that come back from silence raise the margin to 2 s, which makes the
  deadline 3.6 s. That was meant to leave out a partner's validators, but those who darken a ledger are often in both. I had guessed
  at the doubling after failed views.
- **Change 4 is within the noise here,** since each change leads to other leaders. At 500 bookings a second it took one run from 2,355 to 2,021.
- **Half a timeout stays.** A leader may be the only one that can't hear the partner, and the partner's votes for a new term must then come first.
- **The price** is paid under extreme starvation. With each thread of `small` stalling for up to 1, 2 and 6 s, thirty runs had 1.8, 3.1 and 5.3 terms
  before and 1.9, 3.2 and 5.4 after. With stalls of 6 s, the solo rounds went from 0.23 to 0.53 a run and the longest gap from 13.3 to 14.2 s.
  Twelve runs with nearly a third cut off and 1% loss were the same with and without change 5, and none went solo.

## On real processes

The same command for 30 s, with the old and the new build in turn. The load average was 57 to 212, and every history passed the checker.
The new build has other changes of the same day too.

| Build | Sold at home, in each outage | Bundles resumed in all partitions |
|---|---|---|
| 7fc4a5a | 2.7, 7.4 | 11.1, 9.8 |
| f1b3384 | 1.8, 1.6, 2.0, 2.0, 2.1 | 0.8, 0.9, 0.9, 0.9, 1.0 |
| 7fc4a5a | 2.6, 1.7, 6.0, 4.6 | 1.6, 1.3, 1.4, 1.5 |
| f1b3384 | 1.9, 1.7, 2.2, 2.0, 2.1 | 1.1, 1.0, 1.0, 1.0, 1.0 |
| 7fc4a5a | 2.9, 1.8, 6.9, 5.9 | 1.6, 1.5, 2.3, 1.7 |
| f1b3384 | 1.9, 1.7, 2.1, 1.9, 1.7 | 1.1, 1.4, 1.0, 1.0, 1.0 |

Before change 5, six outages took 2.1 to 3.3 s. One run of f1b3384 on `tessera` failed, with no unit home in 30 s. It shared the machine with a whole
test suite at a load average of 430 to 680, where a new term took up to 20 s to reach all processes. It wasn't repeated.
