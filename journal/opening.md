# A base chain opens its side

**Problem.** Every ledger had to approve each new combination, and every administrator install it. Each partition heard of every account. With 24 ledgers about 1,100 combinations are in use.

**Choice.** A base chain opens its ledger's side of a partition when it is first asked to send something there: by an account's pull, which may ask for nothing, or by its operator's stock or move.
The first transfer has the operator's keys, that account, the pools' policy and the units. No other ledger is asked. `state/openings.rs` has the rules, and `policy/openings.rs` what is kept.

## Options

None of these was measured. They were argued, and the chosen ones are tested in `tests/inventory/first_use.rs`, but for the limits and what a partition tells after a recovery.

| Question | Rejected | Why | Chosen |
|---|---|---|---|
| What asks for an opening | An entry of its own | It needs its own signature, expiry and outcome, and a pull has all three. | Any pull that names the partition |
| Serials | One count for each ledger | Members' next serials differ, so a first booking would wait for a proof from each. | One for each combination, from 0 |
| A sibling's move to a partition that isn't open | Keep the units on the base chain | The move is certified by then, and would never arrive. | It opens the side, even without consent, since the operator has ordered it |
| How an encrypted account becomes known | In plain text | A recall may have left its part of a cap under its alias, and it would get that part again. | Its seal and the key, in one item |
| | Validators reveal it, as in listed partitions | A recall brings a seal that nobody updates, so a removed key could sign. | No reveals in opened partitions |
| Who learns where an account is known | The extract's public part | Rivals would see what it sells. | Its own part |
| The block that admits a party | Hide it, as in listed partitions | The mirror then has a gap, and starts afresh at every first booking. | It is shown, with every standing |
| The same ledgers in an addition | Allow both | A key could book in each. | Whichever comes first on that base chain bars the other |
| Consent for an added ledger | Everybody, since all approved it | That approval was needed for anything to grow. | Those with which it shares a listed partition, or `allow_partners` |

A ledger has at most 4,096 sides, of which accounts may open 3,584, and one account 2,048. A suspended account opens none.

## What is left

- **Gateways still see a base chain's other sides**, in the channels' statuses, the holders and a partition's siblings. Those belong in `SidesNews`, which only the parties concerned are shown. A refusal then needs the validators' word on the holders that its gateway can't see.
   A move or pull between siblings also names each to the other's partners.
- **Serials.** Only serial 0 opens, and no side closes. [charters.md](charters.md) has leaving.
- **Recovery.** A base chain that has lost an opening would use its id again. A recovered partition names its accounts to the base chain, but a change that is made before that arrives doesn't wait for it.
- **An addition can race an opening.** If one member approves it and another has opened, the first opens nothing with those ledgers until it replaces that approval.
- **Cost.** A change of the operator's keys, a consent to rules and a recovery still go to every side. Nothing was timed with thousands of sides.
- **The manual** needs the protocol and what each party learns.
