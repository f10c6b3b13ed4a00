# Datagrams in place of TCP

## Problem

0.1.0's p99 of 335 ms held only where TCP couldn't show itself: the localnet adds its delay above TCP, and the runs on separate
machines had an MTU of 60,000. On 30 machines in five regions with an MTU of 1,500, 0.1.0's p99 was 490 to 2,240 ms with no added
loss, 2,760 with 0.1%, and under CUBIC the load generator couldn't even stock. How bad it is with no added loss depends on the
machines: on a later set 0.1.0 had 262/333. [The reference layout](reference-layout.md) has the later runs.

## Candidates

`experiments/path-probe` sends Chimera's pattern of messages with no consensus logic. At 25,000 bundles a second and a block
every 10 ms, p50/p99 in ms:

| | No loss | 1% loss, 5 ms of jitter | Cores on a leader's machine |
|---|---|---|--:|
| TCP with CUBIC | 233/291 | 88% never finish | 0.27 |
| TCP with BBR | 241/424 | 397/648, 393/639 | 0.24 |
| UDP that only asks again | | 279/400 | 0.26 |
| UDP with parity and copies | 234/293 | 248/321, 255/326, 251/322 | 0.27 |
| QUIC datagrams with the same | 235/293 | 252/331, 251/326, 256/342 | 0.45 |
| UDP, on other machines | 234/299 | 241/317 | 0.40 with loss |
| QUIC, on those | | 241/312 | 0.66 with loss |

QUIC and raw UDP are equally fast, and QUIC costs 65% more CPU. The plan was to start with QUIC, for its handshake, replay
protection and streams. Raw UDP was built instead, for three reasons:

- CPU decides. On these machines every core that validators use comes back as jitter, and p99 follows it.
- TCP and TLS have to stay anyway, for networks that block UDP. QUIC would have been a second handshake and a second kind of
  connection to choose between. With keys exported from the TLS session, a connection is still one thing, its peer's address is
  already proved, and a killed process is still noticed at once by its reset.
- Of QUIC's loss recovery and congestion control, nothing would have been used.

What QUIC would have given for free is 70 lines of encryption and 90 of replay protection and acknowledgements.

## Choices

**Frames stay in order.** Consensus tolerates reordering, but a block that overtakes its parent is of no use, and the order
lets a link move between UDP and TCP without anyone noticing. The price is that a loss which the spares don't cover holds up the
link for a round trip. With 1% loss that happened 8 to 16 times in a run of 20 s, over all links of the two busy partitions.

**A socket for each peer, on one port.** One socket for a process would need a thread to sort packets by partition, and waking
a thread is the dearest part of a message. A port for each partition would not pass firewalls. Connected sockets that share the
listening port let the kernel sort, and give each peer its own buffer. So connections stay per partition, and not per pair of
processes as planned.

**Copies ride along.** The probe sends each vote twice at once, which doubles the packets and loses both copies in one burst.
Here a copy waits for the next packet. At first it got its own packet after 10 ms on every long path, and since reads and
heartbeats come 45 ms apart, they all went twice. Now it waits 60 ms unless the path has been losing packets. Waiting 25 ms on
lossy paths too raised a simulated link's p99.9 to 24 ms, and the cluster showed no gain (360 and 364, for 356 and 363), so that
was taken back.

**The receiver counts losses.** A sender repairs a gap at once, but can't tell a lost packet from a late one. Had it counted
gaps, 30% reordering would have looked like heavy loss and closed the window.

**Peers on one machine stay on TCP**, where a block is one write. That was reasoned and not measured.

## The controller

`crates/net/tests/links.rs` runs links on a simulated clock. Four links offer 10 MB/s for 20 s to a cap of 5 MB/s, so 45 s is the
best possible with their parity. The table has when each link finished.

| Controller | Queue of 3 ms | 20 ms | 100 ms | 1 s |
|---|---|---|---|---|
| Shrinks by 30%, grows by 25%, sends half a window at once | unfinished after 80 s | | | |
| Spaces packets evenly after shrinking, and learns no loss rate meanwhile | 32, 42, 48, 53 | 43, 33, 20, 49 | | |
| Grows in equal steps after shrinking | 35, 42, 47, 50 | 45, 38, 49, 49 | 38, 43, 38, 45 | 42, 30, 44, 44 |

The first collapsed to its least window, because its own bursts overflowed the short queue at any window. It also took those
losses for the path's own, and added parity to an overloaded link. The second let one link take everything while another sat at
the floor, as any controller that only multiplies does.

Four links were too few a test. With each of 30 machines capped at 200 Mbit/s, half of all datagrams were repeats. The least
window was 16 KB, which on a round trip of 2 ms is 8 MB/s, and a machine has a hundred such links. The least window is now two
packets, steps are smaller, and heavy loss shrinks the window by its own share. With forty simulated links on one cap, the share
of bytes that the queue dropped was:

| Round trip, queue | Before | After |
|---|--:|--:|
| 2 ms, 50 ms | 47% | 13% |
| 68 ms, 50 ms | 41% | 28% |
| 2 ms, 5 ms | 67% | 38% |
| 68 ms, 5 ms | 55% | 44% |

With the short queue half of the bytes end up on TCP, before and after, because a link that loses a whole burst hears nothing
that would shrink its window. Shrinking on silence was not tried: it would also slow the link to every peer that had paused.

## Bursts

With 1% loss in bursts of three on average, on a simulated link with a round trip of 148 ms. Times are how late frames were at
p95 and p99, over five seeds where a range is given.

| Spares | Late by, ms | Bytes |
|---|---|--:|
| As for single losses, times the mean burst | 68, 140 | |
| Until the chance of a longer burst is 1 in 1,000 | 0 to 28, 120 to 132 | 2.1 times |
| While one more gains 1 in 4,000, with a cautious estimate of the burst | 0, 112 to 120 | 2.5 times |

No amount of parity on one part gets p99 below a round trip here, because bursts have a long tail and a block has only ten
packets. Parity across several blocks would do it with fewer bytes, at the cost of waiting for them. It was not built. The last
rule also stops adding spares when bursts are hundreds of packets long, as when a host stalls.

## What the fuzzer found

Its first two failures came within a minute, and 150,000 runs after them found nothing.

- A link whose socket had been taken away could still be switched to datagrams by a late acknowledgement, and then sent nothing.
- One round trip of many seconds, as after a pause, stretched the timeouts so far that the link neither recovered nor fell back.

Reading for the first of those showed a third: lost spares of delivered parts could keep a small window shut for ever.

## Wrong guesses

- With no added loss the first version was slower than TCP on the same machines: 278/355 and 283/359, for 264/344 and 270/346.
  Each hop took half a millisecond longer in the machines' tunnels, and the leader's pace took that for a queue and made fewer
  blocks. The pace was the thing to mend.
- The tens of thousands of repeated packets in those runs looked like reordering. They were real losses, in the tunnel's queue
  during stocking and changes of leader, and in the listening port's buffer when every validator started at once.
