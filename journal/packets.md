# Fewer packets

## Problem

On the [reference layout](reference-layout.md) `holiday` met its targets and `rush` didn't. 1,000 validators had collapsed, so had a network whose machines were capped at
200 Mbit/s, and nobody had looked for the highest rate. Times are p50/p99 in ms, with 0.1% loss and an MTU of 1,500 unless a section says otherwise. Each section is from one set of
virtual machines, whose hosts took back 2 to 4% of the CPU on average and up to 23% of one machine. Their traffic goes through a tunnel with one thread on each machine.

`rush` gives regions their shares in the order of their names, and generators in the order of their numbers. The runs here number the generators by their regions' names, so
that the two agree. One run on 7fc4a5a in each order gave 261/398 that way, and 269/375 with the regions in the order of the round trips' table.

## Where a burst's time goes

A temporary build logged each message of `hotel+rail` during 30 s of `rush`, which gave 256/347. Blocks were called *hot* while the leader ordered over 1.7 times its median bytes.
Cells are p50/p99 for ap-northeast, and those marked + are beyond the quickest 2% of the calm blocks, so that clocks needn't agree.

| Stage | Calm | Hot |
|---|--:|--:|
| A block's size, KB | 15/32 | 35/109 |
| Time between blocks | 14/29 | 15/36 |
| The slowest batch's way to the leader | +4/+28 | +9/+44 |
| The block's way to the aggregator | +2/+11 | +6/+27 |
| Its way to 70% of the voters | +4/+15 | +10/+33 |
| Execution and the 1b's signature | 2.6/7 | 4/12 |
| The 1b's sync | 2.3/8 | 3.1/9 |
| The 2a's signature and sync | 2.7/9 | 3.9/12 |
| From proposal to the gateway's decision, in all | +8/+28 | +24/+58 |

No stage stands out, but those that cross a tunnel grow most. The tunnels of a dozen machines were 75 to 87% busy. The network carried 470,000 packets a second, and about 40% of them were blocks:
every machine had three or four validators of each shared partition, and each of those got its own copy from another machine.

## Each change

Runs of `rush` for 15 s, with the changes added one by one. The two columns have different bursts.

| | First | Second | |
|---|--:|--:|---|
| Before | see below | 259/372 | |
| **A block crosses the network once for each host** | 253/336 | 250/345 | Chosen. Packets fell by 29% and their bytes by 41%. |
| A leader verifies every fourth decision | 258/352 | 247/336 | Its thread went from 0.76 to 0.70 cores, and waits didn't follow. Not kept. |
| Blocks of up to 128 KiB take the wide tree | 257/347 | 248/342 | Not kept. |
| Every sync runs on the log's thread | 258/355 | 249/343 | Not kept. |

The first run without any change was void: its machines were restarted several seconds apart, so new validators met old ones with the same keys. The three full runs before this table had a p99 of 347 to 398.

The hosts' first members form the heap that all members formed before, and each feeds its own host over loopback. With one validator on each host nothing changes.

**Copies.** A message that fits one packet has a copy, which rides in a later packet. On a clean path it got a packet of its own after 60 ms. That never happens with a block every 12 ms, and
always with one every 100 ms, where a vote or a question took three packets with its acknowledgement. The copy now waits until the acknowledgement is overdue. The price is one round trip more for one
message in a thousand on a quiet link with 0.1% loss. The gain is under the next heading.

## Copies that found no room

That change cost more than I had reckoned. On 166730d, ap-northeast's p99 jumped to between 370 and 440 in some seconds of every run. A gateway's batches nearly fill their packets, so a
copy seldom finds room beside the next one. It then waited for the overdue acknowledgement, which is a whole round trip, and a lost batch held up all that followed it. Now a copy gets a packet
of its own as soon as the next packet has no room for it. Quiet links keep their gain, and the jumps are gone.

The last series on the reference layout, which [the manual](../docs/performance.md) reports, had faults of my own making. I fetched the reports of the fault runs on 8f3b3eb together with too
many logs, and deleted them before I saw that one generator's had been left out. The runs with an aggregator's slow disk and loss were lost the same way. One run with a killed leader didn't stock in time, and is void. On
166730d, with all five regions, p99.9 was 475 with the leader killed, 527 paused and 421 after SIGTERM; 621, 691 and 656 with its machine cut off; and 1,029, 982 and 1,003 with its region cut off.
An earlier run with the leader's machine at a quarter of its CPU settled at a p99 of 348, beside 315 when healthy.

## 1,000 validators

The ring of twelve ledgers ran on 50 eight-core machines and ten more for the gateways, with 100 ms between blocks. Five machines were cut off in the middle. Every history that was written passed.

| Build | Offered/s | Before the cut | Whole run | Missed |
|---|--:|--:|--:|--:|
| One copy for each host | 60,000 | collapsed within 4 s | 5,911 at the median | 23%, and two of 30 generators didn't report |
| The same | 25,200 | about 440/900, and then rising | 876 at the median | 1.3% |
| And no packets for copies | 25,200 | about 350/510 | 417/2,482 | none |

**The aim of a p99 under 500 ms is missed.** The first two runs sent 930,000 and 780,000 packets a second, so the rate hardly mattered. By arithmetic most are votes and the questions of linearizable reads, which
30 gateways ask ten times a second in five partitions each. Machines were 70% busy on average, and leaders handed off or were called silent all through. A fourth run, with only local reads, was void because its
machines restarted up to 44 s apart. One connection for each pair of processes would let partitions share packets, and is what I would try next.

## A cap of 200 Mbit/s

With one copy for each host, the generators stocked, and no validator sent more than 5.3 times the bytes that it ordered, where it had been 76. At 25,000/s four regions had a p99 of 303 to 375. The fifth's gateway
was still catching up on the stock, at the cap, and turned 838 bookings away. Offered 100,000/s, the network committed 28,600 and turned the rest away. Stocking deposed leaders in both runs; [that cause](starvation.md) was mended afterwards.

A gateway is sent 365 bytes for each booking of its account, four times what the block has, since it gets the records and the outcomes of every gateway of that account.

## The highest rate

| Network | MTU | Build | Offered/s | Committed/s | What was full |
|---|--:|---|--:|--:|---|
| The reference layout | 1,500 | 7fc4a5a | 100,000 | all, at 292/460 | |
| | | | 200,000 | 145,000 | the busiest machines, at 87% |
| | | one copy for each host | 200,000 | 134,000 | the same, at 83% |
| 15 validators and 15 gateways of one account, each on its own machine | 1,500 | the same | 300,000; 500,000 | 106,000; 123,000 | the leaders' tunnels, which also carried three gateways' extracts |
| The same, with an account for each gateway | 60,000 | 7fc4a5a | 250,000 | 238,000 | the leaders' threads |
| | | **jumbo packets** | 250,000; 400,000 | 222,000; 296,000 | the same |

These runs lasted 10 or 12 s and had no availability reads. The last three had no added loss, and made one attempt at each booking.

**Jumbo packets** were built because the third kind of run was bound by packets. They cut those to a third and the tunnels' load by an eighth, but the next limit was so near that the rate didn't move. They stay, since clouds carry them
and a link finds that out by itself.

**The aim of 500,000/s is missed.** A leader's thread takes 6.5 µs for a booking there, which allows 150,000 a second in one partition. The profile of its machine's two busy threads, of which one only votes, is flat: page faults 13%, the market 13%, hashing 10%, signatures 8%, decoding 5%,
extracts 7% and the rest of the kernel 13%. Moving decoding, signatures and hashing away would so gain a quarter to a third, and wasn't built. Four busy partitions in place of two would do more.

At 200,000/s for a minute, p99 was 380 to 600 for 32 s. Then both leaders' tenures ended, one validator took over both partitions, and it never worked off the backlog: the whole run gave 356/1,938, with 91 of 12 million bookings turned away.

The first run at 200,000/s on the reference layout failed its check, and that was my mistake: the next run wiped every disk while its generators were still reading their pools back. With time to finish, the same load passed.
