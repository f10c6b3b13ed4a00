# Fuzzing and floods

## Getting past the signatures

Random bytes die in the decoder or at the first signature. So an input is a script of choices: it takes a real message,
entry or outcome, changes fields or bytes, and then makes every digest and signature right again under the simulated
scheme. `peers` signs with every key, far beyond the fault bound, and so checks only that nothing panics.

| Target | Inputs | Minutes on a shared core | Edges reached | Crashes |
|---|--:|--:|--:|--:|
| `peers` | 38,000 | 12 | 19,680 | 0 |
| `entries` | 52,000 | 5 | 14,840 | 0 |
| `operations` | 2,870,000 | 3 | 7,202 | 0 |
| `certificates` | 1,060,000 | 3 | 5,286 | 0 |
| `log` | 900,000 | 3 | 1,153 | 0 |

Overflow checks were on, with no sanitizer and 4 GB of address space. Only `log` had stopped finding new code. An input of
`peers` runs a small cluster for about 20 ms, so its count is low and longer runs are worth having. No bug was planted to
show that the fuzzers would find it, and they don't try malformed BLS points.

## Bugs

None was a crash. Each was a cost that no limit counted.

| Bug | Found by | Remedy |
|---|---|---|
| One follower's statuses, with 32 false quorums each, kept a partition from committing. 64 frames a turn are 2,048 pairings. A stranger could do the like with handovers. | reading; the flood test fails without the remedy | Peers pay for CPU time (`node/src/rations.rs`). |
| Fetches made a validator grow by 248 MiB even then, since a turn's answers pile up. | the flood test | Nine fetches a turn. It now grows by 85 to 142 MiB. |
| Complaints held a bundle up for 6.6 s in one run of three. They are cheap to receive, and every validator sends each on. | the flood test | 16 watched for each sender. The next run's slowest bundle took 0.12 s. |
| A header's size didn't count toward the memory for blocks without parents: 4,096 headers of 8 MiB fitted. | reading | At most 8 links and handovers. |
| A bitmap of 8 MiB was counted bit by bit before its length was checked. | reading | Check the length first. |
| The table of what each sender has queued never forgot a sender. | reading | Forget it at zero. |

Ignoring a peer after one false signature was the other remedy for the first. It would punish hubs, which relay a
leader's quorums unchecked, and it does nothing about fetches.

## Still open

- A validator's proposals, votes and quorums aren't rationed, so false ones cost up to 64 frames of pairings a turn.
- Queues are bounded for each follower and not for its account, which may have 128 and can replace them.
- A wholly Byzantine partner can sign quorums that name a real block at a false, great height. By reading, each stays in
  `Learning::known` until the root passes that height.
- The flood of piece fetches asks for pieces that don't exist, since the test's network is too young to have a snapshot.
