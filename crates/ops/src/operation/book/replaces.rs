//! How a booking names the one that it replaces.

use crate::operation::prelude::*;

/// A booking's key, if it is in the partition of exactly the legs' ledgers. Any other needs its partition too.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(untagged, expecting = "expected a booking's key, or an object with just `partition` and `booking`")]
pub enum Replaces {
    Key(String),
    In(BookingIn),
}

bodies! {
    /// A booking, and the partition that it is in.
    pub struct BookingIn {
        pub partition: String,
        /// The booking's key.
        pub booking: String,
    }
}

impl Replaces {
    pub fn key(&self) -> &String {
        match self {
            Replaces::Key(booking) | Replaces::In(BookingIn { booking, .. }) => booking,
        }
    }

    pub fn partition(&self) -> Option<&str> {
        if let Replaces::In(named) = self { Some(&named.partition) } else { None }
    }
}

impl std::ops::Deref for Replaces {
    type Target = str;

    fn deref(&self) -> &str {
        self.key()
    }
}

impl<T: Into<String>> From<T> for Replaces {
    fn from(key: T) -> Replaces {
        Replaces::Key(key.into())
    }
}
