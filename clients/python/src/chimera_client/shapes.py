"""The JSON of operations and outcomes. The gateway's /openapi.json describes each field."""

from typing import Any, Literal, NotRequired, Required, TypeAlias, TypedDict

Json: TypeAlias = Any
Assurance: TypeAlias = Literal["full", "overlap"]


class Hold(TypedDict):
    leg: int
    ledger: str
    pool: str
    units: list[int]


class LegOption(TypedDict, total=False):
    pools: list[str]
    count: int
    units: list[int]
    same_units: bool


class Leg(LegOption):
    ledger: str
    any_of: NotRequired[list[LegOption]]


class _Request(TypedDict, total=False):
    wait_ms: int
    assurance: Assurance


class _Write(_Request):
    key: str


class _OperatorWrite(_Write):
    ledger: str


class _Read(_Request, total=False):
    partition: Required[str]
    consistency: Literal["latest", "local"]
    after: list[str | dict[str, Json]]


class Book(_Write):
    op: Literal["book"]
    legs: list[Leg]
    traveler: NotRequired[str]
    hold_ms: NotRequired[int]
    replaces: NotRequired[str]
    terms: NotRequired[str]


class Amend(_Write):
    op: Literal["cancel", "confirm"]
    partition: str
    booking: str
    legs: NotRequired[list[int]]


class Stock(_OperatorWrite):
    op: Literal["stock"]
    pool: NotRequired[str]
    pools: NotRequired[list[str]]
    units: str
    partition: str


class _Amount(_OperatorWrite, total=False):
    pools: list[str]
    count: int
    units: list[int] | str
    same_units: bool
    all_or_none: bool


_Route = TypedDict("_Route", {"from": str, "to": str})


class Move(_Amount, _Route):
    op: Literal["move"]
    all: NotRequired[bool]
    page: NotRequired[int]


class Withdraw(_Amount):
    op: Literal["withdraw"]
    partition: str


class Retire(_OperatorWrite):
    op: Literal["retire"]
    pools: list[str]


class Close(_OperatorWrite):
    op: Literal["close", "reopen"]
    pools: list[str]
    units: NotRequired[list[int] | str]


class PoolRules(TypedDict, total=False):
    shared: bool
    min_pools: int
    max_per_account: int
    max_hold_ms: int
    sell_until_ms: int
    cancel_until_ms: int


class SetRules(_OperatorWrite):
    op: Literal["set_rules"]
    pools: list[str]
    rules: PoolRules
    create: NotRequired[bool]


class Revoke(_OperatorWrite, total=False):
    """Either `partition`, `account` and `booking`, or `pools`."""

    op: Required[Literal["revoke"]]
    reason: Required[str]
    partition: str
    account: str
    booking: str
    pools: list[str]
    units: list[int] | str


class AdmitAccount(_OperatorWrite):
    op: Literal["admit_account"]
    account: str
    identities: list[str]


class LimitAccount(_OperatorWrite):
    op: Literal["limit_account"]
    account: str
    max_units: NotRequired[int]


class SuspendAccount(_OperatorWrite):
    op: Literal["suspend_account"]
    account: str
    suspended: bool


class RotateOperator(_OperatorWrite):
    op: Literal["rotate_operator"]
    identities: list[str]


class ValidatorChange(TypedDict):
    name: str
    weight: int
    card: NotRequired[dict[str, str]]


class SetValidators(_OperatorWrite, total=False):
    op: Required[Literal["set_validators"]]
    validators: list[ValidatorChange]
    min_margin: int
    require_overlap: bool
    same_weights: bool
    force: bool


class Upgrade(_OperatorWrite):
    op: Literal["upgrade"]
    rules: int


class ReadPool(_Read):
    op: Literal["read_pool"]
    ledger: str
    pool: str
    counts: NotRequired[bool]


class ReadBooking(_Read):
    op: Literal["read_booking"]
    booking: str
    ledger: NotRequired[str]
    account: NotRequired[str]


class ReadAccount(_Read):
    op: Literal["read_account"]
    ledger: str
    account: NotRequired[str]


class ListBookings(_Request, total=False):
    op: Required[Literal["list_bookings"]]
    ledger: Required[str]
    pools: Required[list[str]]
    units: list[int] | str
    partition: str
    cursor: str
    limit: int
    consistency: Literal["latest", "local"]
    after: list[str | dict[str, Json]]


class _Paged(_Read, total=False):
    cursor: str
    limit: int


class Search(_Paged):
    op: Literal["search"]
    ledger: str
    pools: NotRequired[list[str]]
    prefix: NotRequired[str]
    containing: NotRequired[str]
    retired: NotRequired[bool]
    same_units: NotRequired[bool]


class Feed(_Paged):
    op: Literal["feed"]
    follow: NotRequired[bool]
    ledger: NotRequired[str]


Operation: TypeAlias = (
    Book
    | Amend
    | Stock
    | Move
    | Withdraw
    | Retire
    | Close
    | SetRules
    | Revoke
    | AdmitAccount
    | LimitAccount
    | SuspendAccount
    | RotateOperator
    | SetValidators
    | Upgrade
    | ReadPool
    | ReadBooking
    | ReadAccount
    | ListBookings
    | Search
    | Feed
)

BookingState: TypeAlias = Literal[
    "booked", "cancelled", "refused", "pending", "unknown", "held", "expired", "replaced", "revoked"
]


class Error(TypedDict):
    code: str
    message: str
    field: NotRequired[str]


class Booking(TypedDict):
    state: BookingState
    holds: list[Hold]
    expires_ms: NotRequired[int]
    cancel_until_ms: NotRequired[int]
    terms: NotRequired[str]


class Listed(Booking):
    account: str
    booking: str
    partition: str


class AccountStanding(TypedDict):
    name: str
    admitted: bool
    suspended: bool
    max_units: NotRequired[int]
    units: int


class Lot(TypedDict):
    pool: str
    units: str


class PoolCounts(TypedDict):
    pool: str
    free: int
    booked: int
    pending: int
    closed: NotRequired[int]
    shared: NotRequired[bool]
    elsewhere: NotRequired[dict[str, int]]


class Change(TypedDict):
    height: int
    account: str
    booking: str
    state: BookingState
    holds: list[Hold]
    time_ms: NotRequired[int]
    released: NotRequired[list[Hold]]
    replaced_by: NotRequired[str]
    revoked_by: NotRequired[str]
    reason: NotRequired[str]
    terms: NotRequired[str]


class Movement(TypedDict):
    """Without `to`, it is a withdrawal."""

    height: int
    key: str
    to: NotRequired[str]
    moved: list[Lot]


class RetiredSet(TypedDict):
    ledger: str
    epoch: int


class Outcome(TypedDict, total=False):
    """Which fields there are depends on the operation and on `status`."""

    status: Required[Literal["committed", "refused", "pending", "error", "ok"]]
    key: str
    partition: str
    error: Error
    reason: str
    leg: int
    effect: str
    height: int
    index: int
    time_ms: int
    pruned_ms: int
    unsettled: bool
    passed_over: list[str]
    assurance: Assurance
    holds: list[Hold]
    expires_ms: int
    moved: list[Lot]
    pages: int
    epoch: int
    free: list[int] | int
    booked: list[int] | int
    pending: list[int] | int
    closed: list[int] | int
    rules: PoolRules
    terms: str
    booking: Booking
    bookings: list[Listed]
    account: AccountStanding
    pools: list[PoolCounts]
    changes: list[Change]
    moves: list[Movement]
    next: str
    more: bool
    token: str
    certificate: dict[str, Json]
