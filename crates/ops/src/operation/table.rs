//! Makes [`crate::Operation`], [`crate::OpKind`] and [`crate::wire::Body`] from the table, each with the methods that
//! pass a question on to the operation's own [traits](super::traits).

macro_rules! operations {
    (
        writes {$(
            $number:literal $name:literal $write:ident($json:ident $(as $alias:ty)?) by $sender:ident => $forms:tt;
        )*}
        internal {$($(#[$about:meta])* $inner_number:literal $inner:ident by $inner_sender:ident => $inner_forms:tt;)*}
        reads {$($read_name:literal $read:ident;)*}
    ) => {
        use self::prelude::{
            BorshDeserialize, BorshSerialize, Checked, Constraints, Deserialize, Json, Key, Network, OpError,
            PartitionId, Read, Salt, Serialize, Write,
        };

        table::operations!(@json $($name $write($json $(as $alias)?))* $($read_name $read($read))*);
        table::operations!(@wire
            $($number $write $sender $forms)* $($(#[$about])* $inner_number $inner $inner_sender $inner_forms)*
        );

        impl Operation {
            /// The idempotency key, which every write has and no read has.
            pub fn key(&self) -> Option<&str> {
                match self {
                    $(Self::$write(op) => Some(&op.key),)*
                    _ => None,
                }
            }

            pub fn role(&self) -> Role<'_> {
                match self {
                    $(Self::$write(_op) => table::operations!(@role $sender _op),)*
                    $(Self::$read(op) => op.role(),)*
                }
            }

            /// A read has none.
            pub fn kind(&self) -> Option<OpKind> {
                match self {
                    $(Self::$write(_) => Some(OpKind::$write),)*
                    _ => None,
                }
            }

            /// A partition that a write names, and that may be newer than the one which orders it.
            pub fn destination(&self) -> Option<&str> {
                match self {
                    $(Self::$write(op) => Write::<table::operations!(@name $($alias)?)>::destination(op),)*
                    _ => None,
                }
            }

            /// The ledger whose pools a read shows.
            pub fn side(&self) -> Option<&str> {
                match self {
                    $(Self::$read(op) => op.side(),)*
                    _ => None,
                }
            }

            /// The most pools, bookings or changes in its answer.
            pub fn items(&self) -> u32 {
                match self {
                    $(Self::$read(op) => op.items(),)*
                    _ => 1,
                }
            }

            pub(crate) fn body(&self, network: &Network, salt: Option<Salt>) -> Result<Body, OpError> {
                match self {
                    $(Self::$write(op) => Write::<table::operations!(@name $($alias)?)>::compile(op, network, salt),)*
                    _ => Err(OpError::invalid("op", "is a read, which no ledger orders")),
                }
            }

            pub(crate) fn holdable(&self) -> (&[Leg], &[String]) {
                match self {
                    $(Self::$write(op) => Write::<table::operations!(@name $($alias)?)>::holdable(op),)*
                    _ => (&[], &[]),
                }
            }
        }
    };

    (@name) => { () };
    (@name $alias:ty) => { $alias };

    (@role Account $op:ident) => { Role::Account };
    (@role Operator $op:ident) => { Role::Operator(&$op.ledger) };
    (@role Either $op:ident) => { $op.operator().map_or(Role::Account, Role::Operator) };
    (@role OperatorJointly $op:ident) => { Role::Operator(&$op.ledger) };

    (@json $($name:literal $variant:ident($json:ident $(as $alias:ty)?))*) => {
        #[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
        #[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
        #[serde(tag = "op", rename_all = "snake_case")]
        pub enum Operation {
            $($variant($json),)*
        }

        impl Operation {
            /// The operation of this name, if there is one. Serde's own handling of the tag would buffer the body, and
            /// lose the path of an error.
            pub(crate) fn named<'de, D: serde::Deserializer<'de>>(name: &str, body: D) -> Result<Option<Self>, D::Error> {
                Ok(Some(match name {
                    $($name => Self::$variant(Deserialize::deserialize(body)?),)*
                    _ => return Ok(None),
                }))
            }

            pub(crate) fn constraints(name: &str) -> Option<Constraints> {
                match name {
                    $($name => Some(<$json as Json<table::operations!(@name $($alias)?)>>::constraints()),)*
                    _ => None,
                }
            }

            /// Checks it against the limits, as far as that needs no genesis.
            pub fn validate(&self) -> Checked {
                self.key().map_or(Ok(()), |key| prelude::short_text("key", key))?;
                match self {
                    $(Self::$variant(op) => Json::<table::operations!(@name $($alias)?)>::check(op),)*
                }
            }

            /// The partition that orders this write or answers this read.
            pub fn partition(&self, network: &Network) -> Result<PartitionId, OpError> {
                match self {
                    $(Self::$variant(op) => Json::<table::operations!(@name $($alias)?)>::partition(op, network),)*
                }
            }

            /// Visits every pool name in the operation, and a search's texts.
            pub(crate) fn for_each_pool_name(&mut self, visit: impl FnMut(&mut String)) {
                match self {
                    $(Self::$variant(op) => Json::<table::operations!(@name $($alias)?)>::pool_names(op).for_each(visit),)*
                }
            }
        }
    };

    (@wire $($(#[$about:meta])* $number:literal $kind:ident $sender:ident [$($tag:literal $variant:ident($form:ty)),*])*) => {
        /// The `op` of a write.
        #[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
        #[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
        #[serde(rename_all = "snake_case")]
        #[borsh(use_discriminant = true)]
        pub enum OpKind {
            $($(#[$about])* $kind = $number,)*
        }

        impl OpKind {
            #[inline]
            pub(crate) fn sender(self) -> Sender {
                match self {
                    $(Self::$kind => Sender::$sender,)*
                }
            }
        }

        /// What is compared when a key is repeated.
        #[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
        #[borsh(use_discriminant = true)]
        #[repr(u8)]
        #[expect(clippy::large_enum_variant, reason = "bookings are the common case, and a box would cost each an allocation")]
        pub enum Body {
            $($($variant($form) = $tag,)*)*
        }

        /// The first byte of each [`Body`].
        #[expect(dead_code, reason = "few forms are recognized before they are decoded")]
        pub(crate) enum Tag {
            $($($variant = $tag,)*)*
        }

        impl Sender {
            /// That of the body which begins with this byte.
            pub(crate) fn of_tag(tag: u8) -> Option<Sender> {
                match tag {
                    $($($tag => Some(Sender::$sender),)*)*
                    _ => None,
                }
            }
        }

        impl Body {
            #[inline]
            pub fn kind(&self) -> OpKind {
                match self {
                    $($(Self::$variant(form) => form.kind(OpKind::$kind),)*)*
                }
            }
        }

        table::operations!(@forms $($($variant)*)*);
    };

    (@forms $($variant:ident)*) => {
        impl Body {
            /// The cost of executing it, in the unit of [`chimera_types::Admission::work`].
            pub fn work(&self) -> u64 {
                const KEY_WORK: usize = 4;
                (KEY_WORK + match self { $(Self::$variant(form) => form.work(),)* }) as u64
            }

            /// Whether it is within the limits, and something that an account (`None`) or an operator may ask here.
            pub fn is_valid(&self, network: &Network, partition: PartitionId, operator: Option<chimera_types::LedgerId>) -> bool {
                let site = Site { network, partition, operator };
                self.kind().sender().may_be(operator)
                    && match self { $(Self::$variant(form) => form.is_valid(site),)* }
            }

            /// Whether a block under these rules may have it.
            pub fn is_known_to(&self, rules: chimera_types::Rules) -> bool {
                match self { $(Self::$variant(form) => form.is_known_to(rules),)* }
            }

            /// The key of the booking that this changes.
            pub fn booking(&self) -> Option<&Key> {
                match self { $(Self::$variant(form) => form.booking(),)* }
            }

            pub fn pools(&self) -> Pools<'_> {
                match self { $(Self::$variant(form) => form.pools(),)* }
            }

            pub fn reach(&self) -> Reach {
                match self { $(Self::$variant(form) => form.reach(),)* }
            }

            /// Whether it would give authority to a key for which anybody can sign.
            pub fn names_weak_key(&self) -> bool {
                match self { $(Self::$variant(form) => form.names_weak_key(),)* }
            }
        }
    };
}

pub(super) use operations;

/// Who makes a write.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Sender {
    Account,
    /// As its ledger's own business.
    Operator,
    /// An operator, in a block that every ledger must decide.
    OperatorJointly,
    /// An account, or an operator jointly.
    Either,
    /// An account's gateway, on its own.
    Gateway,
}

impl Sender {
    #[inline]
    pub fn is_joint(self) -> bool {
        matches!(self, Sender::Account | Sender::OperatorJointly | Sender::Either)
    }

    /// Whether it may be this ledger's operator, or for `None` an account.
    #[inline]
    pub fn may_be(self, operator: Option<chimera_types::LedgerId>) -> bool {
        self == Sender::Either || matches!(self, Sender::Operator | Sender::OperatorJointly) == operator.is_some()
    }
}
