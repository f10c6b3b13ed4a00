# Three pulls in vain kept an honest account from a free unit

**Found by** a tester (a model). Three of an account's bundles each pulled a pool's last room, and lost another leg to a rival. Its next booking of that room was `pending` for 74 s.

**Cause.** The limit keeps an account from holding a unit in motion for ever. It lasted until the side forgot the claim, which takes one or two minutes. Earlier fixes removed the pulls that a gateway can foresee to be in vain, and a lost race isn't among those.

| Option | Result |
|---|---|
| Forgive a pull whose booking was refused | Not built. An account can arrange such refusals. |
| Allow another pull after a fixed rest | Not built. A hostile account could then move the unit every few seconds for ever, and race an honest one that has also used its three. |
| **A rest of 4 s, which doubles with each further pull** | Chosen. Whoever has pulled least in vain goes first. |

Others need only that the unit lies still for a round of theirs. A hostile account gets about eight pulls in three minutes, where it had three in one or two. A unit that has come home begins its rest anew, or going home would end it.

**Rivals of one account.** Another tester had three bookings of one account want the last three rooms of overlapping nights, while the validators or the gateway were slow for 12 s. They took each other's units until all were barred. With the old limit, 7 of 24 trials were still `pending` after 45 s. With rests all 72 ended, four of them about 21 s after the slowness and the others within 9 s.

A booking that pulls from several sources lengthens the rest of what it gets from some while another refuses. So a gateway was made to ask first, and alone, the source that had last refused. Of 72 trials in turn with those above, two still took that long, which is no clear gain, so the change was dropped.

**Cost.** None. A claim already had the time of its arrival.

**Test.** `each_further_pull_in_vain_needs_twice_the_rest` in `inventory/tests/inventory/homing.rs`.
