"""The JSON of operations and outcomes. Don't edit it: clients/generate makes it from the OpenAPI document."""

from typing import Any, Literal, NotRequired, TypeAlias, TypedDict


class AccountStanding(TypedDict):
    """
    What one ledger allows an account.
    """

    admitted: bool
    """Whether any key may sign for it."""

    max_units: NotRequired[int]
    name: str
    suspended: bool
    units: int
    """The ledger's units that count against `max_units` in this partition."""


class Amendment(TypedDict):
    """
    What an `amend` did to a leg, besides any change of its units.
    """

    ledger: str
    leg: int
    mark: NotRequired[str]
    waive: NotRequired[bool]


class Approval(TypedDict):
    """
    What a base chain is told of an addition; see [`crate::Proposal`].
    """

    addition: str
    """The addition's hash."""

    partition: int
    """The number of the new partition."""

    partners: list[dict[str, Any]]
    """
    The sets of the ledgers that this one will share the partition with, if any. With its own among them, the
    ledger only returns to a partition that it had given up.
    """

    previous: str
    """That of the addition before, or of the genesis."""

    replace: NotRequired[bool]
    """Gives up the ledger's last approval, which was for an addition that others have not approved."""

    set: str
    """The hash of this ledger's present validator set."""


Assurance: TypeAlias = Literal["full", "overlap"]


class Attest(TypedDict):
    """
    Certifies what a booking holds at this block. One that doesn't stand is refused with its state.
    """

    account: NotRequired[str]
    assurance: NotRequired[Assurance]
    booking: str
    """The booking's key."""

    key: str
    ledger: NotRequired[str]
    """For an operator, which gets only this ledger's legs of the booking of `account`."""

    op: Literal["attest"]
    partition: str
    wait_ms: NotRequired[int]
    """How long to wait for the answer, before it is `pending` or `behind`."""


class Author(TypedDict):
    account: NotRequired[str]
    operator: NotRequired[int]
    """The operator of the ledger at this position in the genesis."""


class BookingIn(TypedDict):
    """
    A booking, and the partition that it is in.
    """

    booking: str
    """The booking's key."""

    partition: str


BookingState: TypeAlias = Literal[
    "booked",
    "cancelled",
    "refused",
    "pending",
    "unknown",
    "held",
    "expired",
    "replaced",
    "revoked",
]


class Capacity(TypedDict):
    """
    A pool's count, from `set_capacity`.
    """

    owed: int
    """How many more the pool still has. None is sold until these have come free and are withdrawn."""

    units: int
    """The most that may be booked in all partitions together."""

    version: int


class CheckOption(TypedDict):
    """
    Any `count` units, or the listed `units`, of every one of `pools`.
    """

    count: NotRequired[int]
    ledger: str
    pools: list[str]
    same_units: NotRequired[bool]
    units: NotRequired[list[int]]


Consistency: TypeAlias = Literal["latest", "local"]


Effect: TypeAlias = Literal[
    "released",
    "already_cancelled",
    "was_refused",
    "preempted",
    "already_expired",
    "already_replaced",
    "confirmed",
    "already_confirmed",
    "already_revoked",
    "extended",
    "unchanged",
    "intended",
    "changed",
    "abandoned",
    "superseded",
]


ErrorCode: TypeAlias = Literal[
    "invalid",
    "too_large",
    "unauthorized",
    "key_reused",
    "overloaded",
    "partition_unavailable",
    "behind",
    "cursor_pruned",
    "account_full",
]


class Extend(TypedDict):
    """
    Gives a hold more time. It never shortens one.
    """

    assurance: NotRequired[Assurance]
    booking: str
    """The hold's key."""

    hold_ms: int
    """How long it is to last in all, counted from its booking."""

    key: str
    op: Literal["extend"]
    partition: str
    wait_ms: NotRequired[int]
    """How long to wait for the answer, before it is `pending` or `behind`."""


class Hold(TypedDict):
    ledger: str
    leg: int
    """Counts from 0, and is 0 for a move or a withdrawal."""

    pool: str
    units: list[int]


IntentState: TypeAlias = Literal["open", "confirmed", "cancelled", "expired"]


Json: TypeAlias = Any


class LeavePartner(TypedDict):
    """
    Takes a partner off the ledger's list. Their partitions take no more bookings, and the ledger's free units there go
    to its base chain. Bookings stand. `allow_partners` undoes it.
    """

    assurance: NotRequired[Assurance]
    key: str
    ledger: str
    op: Literal["leave_partner"]
    partner: str
    wait_ms: NotRequired[int]
    """How long to wait for the answer, before it is `pending` or `behind`."""


class LegNote(TypedDict):
    """
    What is noted on one leg, besides its units.
    """

    leg: int
    mark: NotRequired[str]
    """Its operator's; see `amend`."""

    terms: NotRequired[str]
    """Those of the offer that it was sold on."""


class LegUnits(TypedDict):
    """
    What a leg has in one pool.
    """

    pool: str
    units: list[int]


class LimitAccount(TypedDict):
    """
    Caps the units of this ledger that an account holds in each partition.
    """

    account: str
    assurance: NotRequired[Assurance]
    key: str
    ledger: str
    max_units: NotRequired[int]
    """Left out, it lifts the limit."""

    op: Literal["limit_account"]
    wait_ms: NotRequired[int]
    """How long to wait for the answer, before it is `pending` or `behind`."""


class Lot(TypedDict):
    """
    Units of one pool, as ranges.
    """

    pool: str
    units: str


class Movement(TypedDict):
    """
    In a ledger's feed: its operator took free units out of the partition.
    """

    height: int
    key: str
    moved: list[Lot]
    partition: NotRequired[str]
    """Only in a feed of all partitions."""

    to: NotRequired[str]
    """The partition that they go to. A withdrawal has none."""


class Offer(TypedDict):
    """
    A supplier's signed consent to one option of one booking.
    """

    cancel_until_ms: NotRequired[int]
    """The leg's deadline for cancelling, in place of that of its pools."""

    expires_ms: int
    """It must be booked before this time, in milliseconds since 1970."""

    signature: str
    signer: str
    """One of the `offer_keys` of each of the option's pools."""

    terms: str
    """32 bytes, such as the hash of a fare. Only the account and this ledger are shown them."""


OnRevoke: TypeAlias = Literal["bundle", "leg"]


class OpError(TypedDict):
    """
    Why an attempt changed nothing.
    """

    code: ErrorCode
    field: NotRequired[str]
    """The path of the field at fault, such as `legs[1].count`."""

    message: str


OpKind: TypeAlias = Literal[
    "book",
    "cancel",
    "confirm",
    "stock",
    "move",
    "withdraw",
    "retire",
    "admit_account",
    "limit_account",
    "suspend_account",
    "rotate_operator",
    "set_validators",
    "upgrade",
    "approve",
    "close",
    "reopen",
    "set_rules",
    "revoke",
    "allow_partners",
    "leave_partner",
    "amend",
    "attest",
    "extend",
    "statement",
    "set_capacity",
    "pull",
    "operator_pull",
    "intent",
    "finish",
]


class PoolRules(TypedDict):
    """
    A booking that breaks one is refused with that rule's name as the reason.
    """

    cancel_until_ms: NotRequired[int]
    """Until when a booking can be cancelled or replaced. It keeps the deadline that it was made under."""

    max_hold_ms: NotRequired[int]
    """The longest `hold_ms`."""

    max_per_account: NotRequired[int]
    """The most units of the pool that one account may hold, in all partitions together."""

    min_nights: NotRequired[int]
    """A minimum stay: the fewest adjoining nights in an option that has this one, by the dates that end their names."""

    min_pools: NotRequired[int]
    """The fewest pools in an option that has this one."""

    offer_keys: NotRequired[list[str]]
    """An option that has this pool needs an offer that one of these keys has signed."""

    sell_until_ms: NotRequired[int]
    """When sales end, in milliseconds since 1970."""

    shared: NotRequired[bool]
    """A booking may take the pool's free units from any of the ledger's partitions."""

    stop_sell: NotRequired[bool]
    """Bars all sales, whichever units are closed or reopened meanwhile."""


Reason: TypeAlias = Literal[
    "sold_out",
    "unit_unavailable",
    "unknown_pool",
    "cancelled",
    "key_reused",
    "already_stocked",
    "insufficient_overlap",
    "unknown_booking",
    "expired",
    "replaced",
    "account_suspended",
    "account_limit",
    "unknown_account",
    "too_many_accounts",
    "invalid_validators",
    "retired",
    "replacement_open",
    "too_complex",
    "invalid",
    "unsettled",
    "busy",
    "account_full",
    "unknown_leg",
    "revoked",
    "min_pools",
    "max_hold_ms",
    "sell_until_ms",
    "cancel_until_ms",
    "max_per_account",
    "validators_changed",
    "rival_addition",
    "preempted",
    "given_up",
    "not_in_leg",
    "min_nights",
    "not_allowed",
    "too_many_partitions",
    "rival_charter",
    "unknown_charter",
    "unconfirmed",
    "marked",
    "offer_keys",
    "offer_expired",
    "stop_sell",
    "change_expired",
    "not_shared",
    "stale_version",
    "has_capacity",
]


Replaces: TypeAlias = str | BookingIn


class Retire(TypedDict):
    """
    Closes pools for good, in every partition. Seven days later their bookings and keys may be pruned.
    """

    assurance: NotRequired[Assurance]
    key: str
    ledger: str
    op: Literal["retire"]
    pools: list[str]
    wait_ms: NotRequired[int]
    """How long to wait for the answer, before it is `pending` or `behind`."""


class RetiredSet(TypedDict):
    ledger: str
    epoch: int


class RotateOperator(TypedDict):
    """
    Sets the keys that may sign for the ledger's operator.
    """

    assurance: NotRequired[Assurance]
    identities: list[str]
    key: str
    ledger: str
    op: Literal["rotate_operator"]
    wait_ms: NotRequired[int]
    """How long to wait for the answer, before it is `pending` or `behind`."""


Scope: TypeAlias = Literal["all", "own"]


class Sent(TypedDict):
    """
    An operator's operation has reached partition `to` once that has received `count` transfers from this one.
    """

    count: int
    to: int | str


class SetCapacity(TypedDict):
    """
    Gives each of these shared pools a count, and stocks or withdraws units to match it.
    """

    assurance: NotRequired[Assurance]
    key: str
    ledger: str
    lift: NotRequired[bool]
    """In place of `units`: ends the count, and leaves the units as they are."""

    op: Literal["set_capacity"]
    pools: list[str]
    units: NotRequired[int]
    """The most that may be booked in all partitions together, with those that are booked already."""

    version: int
    """A pool that has had a higher one keeps its count."""

    wait_ms: NotRequired[int]
    """How long to wait for the answer, before it is `pending` or `behind`."""


class SetRules(TypedDict):
    """
    Sets the rules of these pools in every partition.
    """

    assurance: NotRequired[Assurance]
    create: NotRequired[bool]
    """Adds any pool that the ledger lacks, with no units, so that its first stock is sold under the rules."""

    key: str
    ledger: str
    merge: NotRequired[bool]
    """Changes only the rules that are named, and lifts those that are `null` or `false`. Otherwise all are replaced."""

    op: Literal["set_rules"]
    pools: list[str]
    rules: PoolRules
    wait_ms: NotRequired[int]
    """How long to wait for the answer, before it is `pending` or `behind`."""


class Statement(TypedDict):
    """
    Certifies a count and a hash of the changes between a ledger and an account, at all heights below its own.
    """

    account: NotRequired[str]
    """Only the ledger's operator names it. An account gets its own statement."""

    assurance: NotRequired[Assurance]
    key: str
    ledger: str
    op: Literal["statement"]
    partition: str
    wait_ms: NotRequired[int]
    """How long to wait for the answer, before it is `pending` or `behind`."""


Status: TypeAlias = Literal["committed", "refused", "pending", "error", "ok"]


class Stock(TypedDict):
    """
    Adds `units` to `pool`, or to each of `pools`. If the ledger already has any of them, all are refused.
    """

    assurance: NotRequired[Assurance]
    key: str
    ledger: str
    op: Literal["stock"]
    partition: str
    """Where the units will be sold."""

    pool: NotRequired[str]
    pools: NotRequired[list[str]]
    units: str
    """Inclusive ranges, such as `0-199`."""

    wait_ms: NotRequired[int]
    """How long to wait for the answer, before it is `pending` or `behind`."""


class SuspendAccount(TypedDict):
    """
    A suspended account can cancel and read, but can't book or confirm.
    """

    account: str
    assurance: NotRequired[Assurance]
    key: str
    ledger: str
    op: Literal["suspend_account"]
    suspended: bool
    wait_ms: NotRequired[int]
    """How long to wait for the answer, before it is `pending` or `behind`."""


Tally: TypeAlias = list[int] | int


Token: TypeAlias = str


class Turnover(TypedDict):
    """
    What a statement certifies: the changes between a ledger and an account, at all heights below its own.
    """

    account: str
    count: int
    hash: str
    ledger: str


UnitList: TypeAlias = list[int] | str


class Upgrade(TypedDict):
    """
    Gives the ledger's consent to newer rules. A partition takes them up once all of its ledgers have consented.
    """

    assurance: NotRequired[Assurance]
    key: str
    ledger: str
    op: Literal["upgrade"]
    rules: int
    """The number of the rules, which every validator of the ledger must know."""

    wait_ms: NotRequired[int]
    """How long to wait for the answer, before it is `pending` or `behind`."""


class ValidatorChange(TypedDict):
    card: NotRequired[dict[str, str]]
    """Needed for a validator that joins the ledger, or changes its keys or address."""

    name: str
    weight: int
    """0 removes the validator."""


class Withdraw(TypedDict):
    """
    Takes free units out of sale. They can be stocked again.
    """

    all_or_none: NotRequired[bool]
    """Takes nothing unless all that was asked for is free."""

    assurance: NotRequired[Assurance]
    count: NotRequired[int]
    key: str
    ledger: str
    op: Literal["withdraw"]
    partition: str
    pools: list[str]
    same_units: NotRequired[bool]
    """Takes the same units from every pool: only those that are free in all."""

    units: NotRequired[UnitList]
    wait_ms: NotRequired[int]
    """How long to wait for the answer, before it is `pending` or `behind`."""


class AdmitAccount(TypedDict):
    """
    Sets the keys that may sign for an account. The account keeps its bookings. With no keys it is shut out.
    """

    account: str
    assurance: NotRequired[Assurance]
    identities: list[str]
    key: str
    ledger: str
    op: Literal["admit_account"]
    wait_ms: NotRequired[int]
    """How long to wait for the answer, before it is `pending` or `behind`."""


class AllowPartners(TypedDict):
    """
    Adds to the list of the ledgers with which this one may be booked. At first, ledgers of the genesis allow each other.
    """

    assurance: NotRequired[Assurance]
    charter: NotRequired[dict[str, Any]]
    """One more partner, of which the ledger's validators then learn. A ledger with a charter is first allowed in this way."""

    key: str
    ledger: str
    op: Literal["allow_partners"]
    partners: NotRequired[list[str]]
    """Ledgers' names. Each of them must allow this ledger too."""

    wait_ms: NotRequired[int]
    """How long to wait for the answer, before it is `pending` or `behind`."""


class Amend(TypedDict):
    assurance: NotRequired[Assurance]
    booking: str
    """The booking's key."""

    key: str
    legs: NotRequired[list[int]]
    """For a cancel: releases only these legs, numbered from 0, and keeps the rest."""

    op: Literal["cancel", "confirm"]
    partition: str
    wait_ms: NotRequired[int]
    """How long to wait for the answer, before it is `pending` or `behind`."""


class Approve(TypedDict):
    """
    Gives the ledger's approval to the network's next ledger or partition.
    """

    approval: Approval
    assurance: NotRequired[Assurance]
    key: str
    ledger: str
    op: Literal["approve"]
    wait_ms: NotRequired[int]
    """How long to wait for the answer, before it is `pending` or `behind`."""


class Availability(TypedDict):
    """
    What `check` says of one option.
    """

    available: bool
    free: int
    """How many units are free that would serve it, whatever the rules and caps."""

    reason: NotRequired[Reason]


class Booking(TypedDict):
    cancel_until_ms: NotRequired[int]
    """Until when all of it can be cancelled, if its pools had such a rule."""

    expires_ms: NotRequired[int]
    holds: list[Hold]
    """What the booking holds now, so empty unless it is booked or held."""

    legs: NotRequired[list[LegNote]]
    """The legs that have a note."""

    on_revoke: NotRequired[OnRevoke]
    replaces: NotRequired[str]
    """For a held replacement: the key of the booking that stands until it is confirmed. The two may have the same units."""

    state: BookingState
    terms: NotRequired[str]


class Certificate(TypedDict):
    """
    Together with its outcome's other fields, all that is needed to rebuild a leaf and climb to a decided header.
    """

    author: Author
    block: str
    """The hash of the header."""

    format: int
    """That of the leaf: 1 in a block that 0.1.0 made, 2 up to 0.5.0, and 3 since."""

    op: NotRequired[OpKind]
    operation: str
    """The operation's digest."""

    path: list[str]
    position: int
    """The leaf's position in this block. For a repeated key it differs from the outcome's `index`."""

    proof: NotRequired[dict[str, Any]]
    """Left out in a stream, if the last proof that the stream carried for `block` serves."""

    recoveries: NotRequired[str]
    """From format 3 on: the recoveries that the outcome's token names, if there are any."""

    salt: NotRequired[str]
    scope: NotRequired[Scope]
    sent: NotRequired[list[Sent]]


class Close(TypedDict):
    assurance: NotRequired[Assurance]
    key: str
    ledger: str
    op: Literal["close", "reopen"]
    pools: list[str]
    spare_later: NotRequired[bool]
    """Only for `reopen`: leaves closed the units that a recovery had closed, and that have been closed again since."""

    units: NotRequired[UnitList]
    wait_ms: NotRequired[int]
    """How long to wait for the answer, before it is `pending` or `behind`."""


Error: TypeAlias = OpError


class IntentNote(TypedDict):
    """
    A change of suppliers, as the feed of the old booking shows it.
    """

    expires_ms: int
    key: str
    """That of the change, and so of the booking with the new legs."""

    state: IntentState


class LegOption(TypedDict):
    """
    The lowest `count` free units, or the listed `units`, of every one of `pools`.
    """

    count: NotRequired[int]
    offer: NotRequired[Offer]
    pools: list[str]
    same_units: NotRequired[bool]
    units: NotRequired[list[int]]


class Listed(Booking):
    """
    One item of a list of bookings.
    """

    account: str
    booking: str
    partition: str
    since_ms: NotRequired[int]
    """In an operator's list, when it last got any of the units that were asked for."""

    waived_legs: NotRequired[list[int]]
    """In an operator's list, those of its own legs for which it has sent an `amend` with `waive`."""


Move = TypedDict(
    "Move",
    {
        "all": NotRequired[bool],
        "all_or_none": NotRequired[bool],
        "assurance": NotRequired[Assurance],
        "count": NotRequired[int],
        "from": str,
        "key": str,
        "ledger": str,
        "op": Literal["move"],
        "page": NotRequired[int],
        "pools": NotRequired[list[str]],
        "same_units": NotRequired[bool],
        "to": str,
        "units": NotRequired[UnitList],
        "wait_ms": NotRequired[int],
    },
)


class PoolCounts(TypedDict):
    """
    One pool of a search.
    """

    booked: int
    capacity: NotRequired[Capacity]
    closed: NotRequired[int]
    """Not booked, and not for sale. That is all of them while the pool's rules allow no sale."""

    elsewhere: NotRequired[dict[str, int]]
    """Free units in the ledger's other partitions, by name."""

    free: int
    pending: int
    pool: str
    rules: NotRequired[PoolRules]
    shared: NotRequired[bool]
    """A booking can take the units that are free `elsewhere` too."""


class Revoke(TypedDict):
    """
    Ends bookings, with every leg on every ledger: one, given by `partition`, `account` and `booking`, or all on `pools`.
    A booking whose `on_revoke` is `leg` loses only the legs that this covers.
    """

    account: NotRequired[str]
    assurance: NotRequired[Assurance]
    booking: NotRequired[str]
    key: str
    ledger: str
    op: Literal["revoke"]
    partition: NotRequired[str]
    pools: NotRequired[list[str]]
    reason: str
    """Shown in the feeds."""

    units: NotRequired[UnitList]
    wait_ms: NotRequired[int]
    """How long to wait for the answer, before it is `pending` or `behind`."""


class SetValidators(TypedDict):
    """
    Makes the ledger's next validator set. What isn't named stays as it is.
    """

    assurance: NotRequired[Assurance]
    force: NotRequired[bool]
    """Skips the gateway's check that the new set has a running quorum. If it has none, the ledger ends."""

    key: str
    ledger: str
    min_margin: NotRequired[int]
    """In hundredths of a percent."""

    op: Literal["set_validators"]
    require_overlap: NotRequired[bool]
    same_weights: NotRequired[bool]
    """Makes it an error unless each validator that it names has that weight already, as when only cards change."""

    validators: NotRequired[list[ValidatorChange]]
    wait_ms: NotRequired[int]
    """How long to wait for the answer, before it is `pending` or `behind`."""


After: TypeAlias = Token | Certificate


class Change(TypedDict):
    """
    One item of a feed: a booking entered `state`, and took, kept or released `holds`.
    """

    account: str
    amended: NotRequired[Amendment]
    booking: str
    extended_to_ms: NotRequired[int]
    """After an extension: the hold's new `expires_ms`. Nothing else has changed."""

    height: int
    holds: list[Hold]
    intent: NotRequired[IntentNote]
    legs: NotRequired[list[LegNote]]
    """Those of the legs in this change that have a note."""

    partition: NotRequired[str]
    """Only in a feed of all partitions."""

    reason: NotRequired[str]
    """That of the revocation or the amendment."""

    released: NotRequired[list[Hold]]
    """
    After a cancel, a revocation or an amendment of some legs: what those gave up. The state is unchanged, and `holds`
    has all that the booking has now.
    """

    replaced_by: NotRequired[str]
    """The key of the booking that has replaced it."""

    replaces: NotRequired[str]
    """
    From the making of a held replacement to its confirmation or end: the key of the booking that it is to replace.
    Units that both have were sold once, and come free only when both have ended.
    """

    revoked_by: NotRequired[str]
    """The ledger whose operator has revoked it or those legs."""

    state: BookingState
    terms: NotRequired[str]
    time_ms: NotRequired[int]
    """That of its block, unless 0.1.0 made that."""


class Check(TypedDict):
    """
    Judges each option by itself, as `book` would, and takes nothing.
    """

    after: NotRequired[list[After]]
    """For reads only."""

    assurance: NotRequired[Assurance]
    consistency: NotRequired[Consistency]
    hold_ms: NotRequired[int]
    """That of the booking, if it is to be a hold."""

    op: Literal["check"]
    options: list[CheckOption]
    partition: NotRequired[str]
    """
    The ledgers of the bundle that the options are for, such as `hotel+rail`. Left out, each is booked alone. It
    matters to pools that aren't shared, and to an account's `max_units`.
    """

    wait_ms: NotRequired[int]
    """How long to wait for the answer, before it is `pending` or `behind`."""


class Destination(TypedDict):
    """
    Either `pools` with `count` or `units`, or `any_of`, as in a leg.
    """

    any_of: NotRequired[list[LegOption]]
    count: NotRequired[int]
    pools: NotRequired[list[str]]
    same_units: NotRequired[bool]
    units: NotRequired[list[int]]


class Feed(TypedDict):
    """
    Committed changes to the account's bookings, in order.
    """

    after: NotRequired[list[After]]
    """For reads only."""

    assurance: NotRequired[Assurance]
    consistency: NotRequired[Consistency]
    cursor: NotRequired[str]
    """The `next` of the page before, from any replica, or `now` to skip every change so far."""

    follow: NotRequired[bool]
    """Waits up to `wait_ms` for a change, in place of answering with an empty page."""

    ledger: NotRequired[str]
    """For an operator: every account's changes to this ledger's items instead."""

    limit: NotRequired[int]
    op: Literal["feed"]
    partition: NotRequired[str]
    """Left out, the feed is of all partitions, and each change names its own."""

    wait_ms: NotRequired[int]
    """How long to wait for the answer, before it is `pending` or `behind`."""


class Leg(TypedDict):
    """
    Either `pools` with `count` or `units`, or `any_of`, or `keep`.
    """

    add: NotRequired[list[str]]
    """
    With `keep`: more pools for the leg, such as another night. It takes as many units of each as it has of its last pool, or
    with `same_units` the same ones.
    """

    any_of: NotRequired[list[LegOption]]
    """Options, of which the first that is wholly available is taken."""

    count: NotRequired[int]
    keep: NotRequired[int]
    """
    Carries over the leg with this number from the booking that `replaces` names. With `pools` or `units`, it
    keeps only those.
    """

    ledger: str
    offer: NotRequired[Offer]
    pools: NotRequired[list[str]]
    same_units: NotRequired[bool]
    """Takes the same unit numbers from each pool of an option."""

    units: NotRequired[list[int]]


class ListBookings(TypedDict):
    """
    For an operator: the bookings that stand on these pools, one partition after another.
    """

    after: NotRequired[list[After]]
    """For reads only."""

    assurance: NotRequired[Assurance]
    consistency: NotRequired[Consistency]
    cursor: NotRequired[str]
    """The `next` of the page before."""

    ledger: str
    limit: NotRequired[int]
    op: Literal["list_bookings"]
    partition: NotRequired[str]
    """Only those in this partition."""

    pools: list[str]
    units: NotRequired[UnitList]
    wait_ms: NotRequired[int]
    """How long to wait for the answer, before it is `pending` or `behind`."""


class Outcome(TypedDict):
    """
    The answer to any operation. Which fields it has depends on the operation and on `status`.
    """

    account: NotRequired[AccountStanding]
    assurance: NotRequired[Assurance]
    booked: NotRequired[Tally]
    booking: NotRequired[Booking]
    bookings: NotRequired[list[Listed]]
    capacity: NotRequired[Capacity]
    certificate: NotRequired[Certificate]
    changes: NotRequired[list[Change]]
    closed: NotRequired[Tally]
    effect: NotRequired[Effect]
    epoch: NotRequired[int]
    """The number of the validator set that `set_validators` made."""

    error: NotRequired[OpError]
    expires_ms: NotRequired[int]
    """When a hold ends, in the partition's time, as milliseconds since 1970."""

    free: NotRequired[Tally]
    height: NotRequired[int]
    holds: NotRequired[list[Hold]]
    index: NotRequired[int]
    key: NotRequired[str]
    leg: NotRequired[int]
    more: NotRequired[bool]
    """Whether a feed has more to read now, or a move or a withdrawal stopped at its limit."""

    moved: NotRequired[list[Lot]]
    """What a move of `all` moved."""

    moves: NotRequired[list[Movement]]
    """In a ledger's feed, beside `changes`."""

    next: NotRequired[str]
    """The `cursor` of the next page. A search has none on its last page, and a feed always has one."""

    options: NotRequired[list[Availability]]
    """For `check`, in the order of its own."""

    pages: NotRequired[int]
    """For a move of `all`, a refused one too: how many pages the ledger's pools fill."""

    partition: NotRequired[str]
    """Where the operation was ordered: a move's source, and the base chain for stock."""

    passed_over: NotRequired[list[str]]
    """
    With `pending`: the partitions that may have the units, or the part of a cap, and have given none so far. In a
    refusal: those that are closed to the account. In a read of several partitions: those that gave no answer.
    It is only the gateway's word. A committed change of suppliers without `replaced` names the old partition.
    """

    pending: NotRequired[Tally]
    pools: NotRequired[list[PoolCounts]]
    pruned_ms: NotRequired[int]
    """In an answer that rests on there being no record: records made up to this time may have been pruned."""

    reason: NotRequired[Reason]
    replaced: NotRequired["Outcome"]
    rules: NotRequired[PoolRules]
    statement: NotRequired[Turnover]
    status: Status
    terms: NotRequired[str]
    """Those of the booking that this answers."""

    time_ms: NotRequired[int]
    """The time of the block at `height`, in milliseconds since 1970, unless 0.1.0 made that block."""

    token: NotRequired[Token]
    unsettled: NotRequired[bool]
    """A move or a withdrawal left free units whose release awaits a verdict."""


class ReadAccount(TypedDict):
    """
    An account's standing with a ledger, and the units that count against its cap in a partition.
    """

    account: NotRequired[str]
    """For the ledger's operator. An account reads its own."""

    after: NotRequired[list[After]]
    """For reads only."""

    assurance: NotRequired[Assurance]
    consistency: NotRequired[Consistency]
    ledger: str
    op: Literal["read_account"]
    partition: str
    wait_ms: NotRequired[int]
    """How long to wait for the answer, before it is `pending` or `behind`."""


class ReadBooking(TypedDict):
    account: NotRequired[str]
    after: NotRequired[list[After]]
    """For reads only."""

    assurance: NotRequired[Assurance]
    booking: str
    consistency: NotRequired[Consistency]
    ledger: NotRequired[str]
    """For an operator, with `account`: that account's booking, with only this ledger's legs."""

    op: Literal["read_booking"]
    partition: NotRequired[str]
    """Left out, the key is looked up in all partitions."""

    wait_ms: NotRequired[int]
    """How long to wait for the answer, before it is `pending` or `behind`."""


class ReadPool(TypedDict):
    after: NotRequired[list[After]]
    """For reads only."""

    assurance: NotRequired[Assurance]
    consistency: NotRequired[Consistency]
    counts: NotRequired[bool]
    """Answers with how many units there are, instead of which."""

    ledger: str
    op: Literal["read_pool"]
    partition: str
    pool: str
    wait_ms: NotRequired[int]
    """How long to wait for the answer, before it is `pending` or `behind`."""


class Search(TypedDict):
    """
    Counts the units of the listed `pools`, or of those whose names start with `prefix`, in order of name.
    """

    after: NotRequired[list[After]]
    """For reads only."""

    assurance: NotRequired[Assurance]
    consistency: NotRequired[Consistency]
    containing: NotRequired[str]
    """In place of `pools`: only names that have this text. They come in the order in which they were stocked."""

    cursor: NotRequired[str]
    """The `next` of the page before."""

    ledger: str
    limit: NotRequired[int]
    op: Literal["search"]
    partition: str
    pools: NotRequired[list[str]]
    prefix: NotRequired[str]
    retired: NotRequired[bool]
    """With `prefix` or `containing`: also the pools that are retired, until they are pruned."""

    same_units: NotRequired[bool]
    """With `pools`: the answer's `free` also says how many units are free in all of them."""

    wait_ms: NotRequired[int]
    """How long to wait for the answer, before it is `pending` or `behind`."""


AmendLeg = TypedDict(
    "AmendLeg",
    {
        "account": str,
        "assurance": NotRequired[Assurance],
        "booking": str,
        "from": NotRequired[list[LegUnits]],
        "keep": NotRequired[list[str]],
        "key": str,
        "ledger": str,
        "leg": int,
        "mark": NotRequired[str],
        "op": Literal["amend"],
        "partition": str,
        "reason": str,
        "to": NotRequired[Destination],
        "wait_ms": NotRequired[int],
        "waive": NotRequired[bool],
    },
)


class Book(TypedDict):
    """
    Takes every leg or none, in the partition of exactly the legs' ledgers.
    """

    assurance: NotRequired[Assurance]
    give_up: NotRequired[bool]
    """Books nothing: a key that has no outcome yet is refused as `given_up`. It is no part of the body that is compared."""

    hold_ms: NotRequired[int]
    """Releases the units after this long, unless the booking is confirmed."""

    key: str
    legs: list[Leg]
    on_revoke: NotRequired[OnRevoke]
    op: Literal["book"]
    replaces: NotRequired[Replaces]
    terms: NotRequired[str]
    """32 bytes, such as the hash of a quoted price. They are in the certificate, and in each ledger's feed."""

    traveler: NotRequired[str]
    """Reaches the ledgers only as a keyed digest."""

    wait_ms: NotRequired[int]
    """How long to wait for the answer, before it is `pending` or `behind`."""


Operation: TypeAlias = (
    Book
    | Stock
    | Move
    | Withdraw
    | Retire
    | AdmitAccount
    | LimitAccount
    | SuspendAccount
    | RotateOperator
    | SetValidators
    | Upgrade
    | Approve
    | SetRules
    | Revoke
    | AllowPartners
    | LeavePartner
    | Attest
    | Extend
    | Statement
    | SetCapacity
    | ReadPool
    | ReadBooking
    | ListBookings
    | ReadAccount
    | Search
    | Feed
    | Check
    | AmendLeg
    | Amend
    | Close
)
