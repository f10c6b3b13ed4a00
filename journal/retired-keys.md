# What a retired set can still prove

**Problem.** A quorum counted at the heights at which its set had served, and a forger chooses the height. Seven of ten old keys
signed a made-up transfer at height 1, and the current base chain imported it: a booked room sold again, and the forger became the
operator. At 5% churn an hour, two thirds of a set have left within a day, and nobody watches their keys. The same keys could sign
another past for any replica that was behind.

## Imports

| Option | Against |
|---|---|
| Only the newest set proves anything | Transfers in flight at a handover need a block from the new set, and an idle chain makes none. |
| Keep each handover's channel heads in the destination | More state for each channel, for ever. |
| The old set proves only its own handover block | Nothing: that header commits to the chain of all earlier transfers. |

**Choice.** The last. The check is a comparison of hashes, so replay without signatures gives the same result. It works only once
the destination knows of the handover, and an idle channel used to learn of none. So handovers now travel on every channel at once.
The destination needs only the newest handover of its own ledger, which leaves room for dropping older sets.

Keys, accounts and retirements now count only from the base chain. No other partition ever sent them, so that costs nothing, and it
limits what a forger gains before the handover is recorded.

## Catching up

| Option | Against |
|---|---|
| Execute on the old set's word, and start over if the chain misses the handover | The replica has reported forged commits by then, and pruning can't be undone. |
| Ask over a third of the current set | After a complete change none of them has the past. |
| Fetch the blocks twice, first only to hash them | Twice the bytes. |
| Fetch the headers from the handover downward, and keep their hashes | A new message, and 32 bytes for each block. |

**Choice.** The last, begun only when a quorum or a snapshot has been refused. A replica that is a few blocks behind never asks,
since the handover's own decision vouches for them.

**Wrong guess.** I first meant to require every ledger's word for a snapshot. A Byzantine partner could then void all snapshots with
a handover that leads nowhere, and keep a correct ledger's new validators out. So I asked for the word of all of a validator's
own ledgers, which was wrong too: the partner can name anybody in its set. Seven simulator seeds in 6,000 stalled on that. The word of one
own ledger is enough. The stricter rule had only stopped somebody with both a retired set's keys and the partner's, who can as well sign
false pieces for a true block. The validator casts no vote for the other ledger until it has reached that ledger's handover.

**What is left.** A header doesn't commit to the state, so a snapshot of a true block with false pieces still rests on the set that
certified it. And a verifier that has seen no handover can be shown a rival one. Both need most of a retired set's keys.
The first is taken up in `bugs/retired-keys-sign-false-state.md`.

## Smaller decisions of the same kind

- **A batch's signature.** A later batch vouched for an earlier one's digest, which leaves the signature out. A leader could overwrite it,
  and the gateway, which matches by bytes, answered that a committed booking had changed nothing. Matching by digest would have had to
  reach the queue, the complaints and the gateway. Naming the signature in the link leaves no second copy to match, for one more hash.
- **Keys of small order.** Testing a key takes a square root. Doing that for each batch would have cost every validator a few
  microseconds a batch, so such keys are kept out of the state instead, and dropped from it at the upgrade.
- **Removed validators.** The filter is on the replica's one way out, and not in each handler, so that a new message can't forget it.
- **Congestion.** Changes of keys go to every channel, the congested one too. They have four times the room instead of none, because an
  import carries the digests of all later transfers and must fit a block.
