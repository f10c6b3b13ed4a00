//! Every operation. Each has one module with all that is particular to it, and one row in the table here.

mod admit_account;
mod allow_partners;
mod amend;
mod approve;
mod attest;
mod book;
mod cancel;
mod check;
mod close;
mod confirm;
mod extend;
mod feed;
mod leave_partner;
mod limit_account;
mod list_bookings;
mod move_units;
mod prelude;
mod read_account;
mod read_booking;
mod read_pool;
mod retire;
mod revoke;
mod rotate_operator;
mod search;
mod set_capacity;
mod set_rules;
mod set_validators;
mod statement;
mod stock;
mod suspend_account;
mod table;
mod traits;
mod upgrade;
mod withdraw;

pub(crate) use self::table::Sender;
pub(crate) use self::traits::{Form, Site};
pub use self::traits::{Pools, Reach, Role};
pub use self::{
    admit_account::*, allow_partners::*, amend::*, approve::*, attest::*, book::*, cancel::*, check::*, close::*,
    extend::*, feed::*, leave_partner::*, limit_account::*, list_bookings::*, move_units::*, read_account::*,
    read_booking::*, read_pool::*, retire::*, revoke::*, rotate_operator::*, search::*, set_capacity::*, set_rules::*,
    set_validators::*, statement::*, stock::*, suspend_account::*, upgrade::*, withdraw::*,
};

// A write's row has its number in leaves, its `op`, its JSON, who sends it, and its wire forms with their tags. Stored
// blocks have these numbers, so none may change or be used again. Where two operations share their JSON, `as` names
// the type that tells the second one's traits apart.
table::operations! {
    writes {
        0 "book" Book(Book) by Account => [0 Book(Bundle), 47 GiveUp(GiveUpBody)];
        1 "cancel" Cancel(Amend) by Account => [1 Cancel(Key), 14 CancelLegs(CancelLegsBody)];
        2 "confirm" Confirm(Amend as confirm::Confirm) by Account => [2 Confirm(Key)];
        3 "stock" Stock(Stock) by Operator => [3 Stock(StockBody)];
        4 "move" Move(Move) by Operator => [4 Move(MoveBody), 5 MoveAll(MoveAllBody)];
        5 "withdraw" Withdraw(Withdraw) by Operator => [6 Withdraw(WithdrawBody)];
        6 "retire" Retire(Retire) by Operator => [7 Retire(RetireBody)];
        7 "admit_account" AdmitAccount(AdmitAccount) by Operator => [8 AdmitAccount(AdmitAccountBody)];
        8 "limit_account" LimitAccount(LimitAccount) by Operator => [9 LimitAccount(LimitAccountBody)];
        9 "suspend_account" SuspendAccount(SuspendAccount) by Operator => [10 SuspendAccount(SuspendAccountBody)];
        10 "rotate_operator" RotateOperator(RotateOperator) by Operator => [11 RotateOperator(RotateOperatorBody)];
        11 "set_validators" SetValidators(SetValidators) by Operator => [12 SetValidators(SetValidatorsBody)];
        12 "upgrade" Upgrade(Upgrade) by Operator => [13 Upgrade(UpgradeBody)];
        18 "approve" Approve(Approve) by Operator => [21 Approve(Box<Approval>)];
        13 "close" Close(Close) by Operator => [15 Close(CloseBody)];
        14 "reopen" Reopen(Close as close::Reopen) by Operator => [29 ReopenListed(Box<ReopenListedBody>)];
        15 "set_rules" SetRules(SetRules) by Operator => [
            16 SetRules(SetRulesBody), 20 CreateWithRules(CreateWithRulesBody), 22 MergeRules(Box<MergeRulesBody>)
        ];
        16 "revoke" Revoke(Revoke) by Operator => [17 RevokeBooking(RevokeBookingBody), 18 RevokePools(RevokePoolsBody)];
        19 "allow_partners" AllowPartners(AllowPartners) by Operator => [23 AllowPartners(Box<AllowPartnersBody>)];
        20 "leave_partner" LeavePartner(LeavePartner) by Operator => [24 LeavePartner(Box<LeavePartnerBody>)];
        30 "amend" Amend(AmendLeg) by OperatorJointly => [40 Amend(Box<AmendBody>)];
        32 "attest" Attest(Attest) by Either => [42 Attest(AttestBody)];
        33 "extend" Extend(ExtendHold) by Account => [43 Extend(ExtendBody)];
        34 "statement" Statement(DrawStatement) by Either => [44 Statement(StatementBody)];
        37 "set_capacity" SetCapacity(SetCapacity) by Operator => [48 SetCapacity(SetCapacityBody)];
    }
    // What has a wire form, but no JSON.
    internal {
        /// A gateway's own, on behalf of a booking. It has no certificate.
        17 Pull by Gateway => [19 Pull(Box<crate::Pull>)];
        /// The same on behalf of an `amend`.
        31 OperatorPull by Operator => [41 OperatorPull(Box<crate::OperatorPull>)];
        /// The first write of a `book` that changes suppliers, in the old booking's partition.
        35 Intent by Account => [45 Intent(Box<IntentBody>)];
        /// The last, there too.
        36 Finish by Account => [46 Finish(FinishBody)];
    }
    reads {
        "read_pool" ReadPool;
        "read_booking" ReadBooking;
        "list_bookings" ListBookings;
        "read_account" ReadAccount;
        "search" Search;
        "feed" Feed;
        "check" Check;
    }
}

impl Operation {
    pub fn is_read(&self) -> bool {
        self.key().is_none()
    }

    /// Whether it is a read whose answer comes from several partitions.
    pub fn spans_partitions(&self) -> bool {
        match self {
            Self::Feed(Feed { partition, .. }) | Self::ReadBooking(ReadBooking { partition, .. }) => {
                partition.is_empty()
            }
            op => matches!(op, Self::Check(_)),
        }
    }

    /// The ledger whose operator alone may send this write.
    pub fn operator(&self) -> Option<&str> {
        self.operator_role().filter(|_| !self.is_read())
    }

    /// The ledger whose operator's token this operation takes, a read too.
    pub fn operator_role(&self) -> Option<&str> {
        if let Role::Operator(ledger) = self.role() { Some(ledger) } else { None }
    }

    /// Whether it is a write that needs every ledger of its partition, and that a merge can void.
    pub fn is_joint(&self) -> bool {
        self.kind().is_some_and(OpKind::is_joint)
    }

    /// The pools that an outcome's `holds` can name.
    pub(crate) fn holdable_pools(&self) -> impl Iterator<Item = &String> {
        let (legs, pools) = self.holdable();
        legs.iter().flat_map(Leg::options).flat_map(|option| option.pools).chain(pools)
    }
}

impl OpKind {
    /// See [`Operation::is_joint`].
    #[inline]
    pub fn is_joint(self) -> bool {
        self.sender().is_joint()
    }
}

impl Body {
    /// The legs for which it chooses units, and may pull them.
    #[inline]
    pub fn bundle(&self) -> Option<&Bundle> {
        match self {
            Body::Book(bundle) => Some(bundle),
            Body::Amend(amend) if amend.moves() => Some(&amend.bundle),
            _ => None,
        }
    }

    #[inline]
    pub fn bundle_mut(&mut self) -> Option<&mut Bundle> {
        match self {
            Body::Book(bundle) => Some(bundle),
            Body::Amend(amend) => amend.moves().then_some(&mut amend.bundle),
            _ => None,
        }
    }

    /// The account whose booking an operator's joint operation concerns.
    pub fn account(&self) -> Option<&str> {
        match self {
            Body::Amend(amend) => Some(&amend.account),
            Body::Attest(attest) => attest.account.as_deref(),
            Body::Statement(statement) => statement.account.as_deref(),
            _ => None,
        }
    }

    /// Whether its outcome's `holds` can have pools that [`crate::PoolNames::of`] lacks.
    pub fn holds_unnamed_pools(&self) -> bool {
        match self {
            Body::Book(bundle) => !bundle.kept.is_empty(),
            other => matches!(other, Body::Amend(_) | Body::Attest(_) | Body::Finish(_)),
        }
    }

    pub fn pull(&self) -> Option<&crate::Pull> {
        match self {
            Body::Pull(pull) => Some(pull),
            Body::OperatorPull(own) => Some(&own.pull),
            _ => None,
        }
    }
}
