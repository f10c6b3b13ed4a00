//! The JSON form of a certificate's hashes. It is that of any [`struct@Hash`], made without allocating: an answer has a dozen.

use std::borrow::Cow;

use chimera_types::Hash;
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

pub fn serialize<S: Serializer>(hash: &Hash, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_str(const_hex::Buffer::<32>::new().format(&hash.0))
}

pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Hash, D::Error> {
    #[derive(Deserialize)]
    #[serde(transparent)]
    struct Text<'a>(#[serde(borrow)] Cow<'a, str>);

    let Text(text) = Text::deserialize(deserializer)?;
    // The decoder alone would also take a leading `0x`.
    let bytes = (text.len() == 64).then(|| const_hex::decode_to_array(&*text).ok()).flatten();
    bytes.map(Hash).ok_or_else(|| Error::custom("a hash is 64 hexadecimal digits"))
}

pub mod list {
    use serde::de::{SeqAccess, Visitor};

    use super::*;

    /// The depth of the tree of a block with 4,096 outcomes.
    const USUAL_MAX: usize = 12;

    #[derive(Serialize, Deserialize)]
    #[serde(transparent)]
    struct Item(#[serde(with = "super")] Hash);

    struct Items;

    impl<'de> Visitor<'de> for Items {
        type Value = Vec<Hash>;

        fn expecting(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
            formatter.write_str("a list of hashes")
        }

        fn visit_seq<A: SeqAccess<'de>>(self, mut items: A) -> Result<Vec<Hash>, A::Error> {
            let mut hashes = Vec::with_capacity(USUAL_MAX);
            while let Some(Item(hash)) = items.next_element()? {
                hashes.push(hash);
            }
            Ok(hashes)
        }
    }

    pub fn serialize<S: Serializer>(hashes: &[Hash], serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(hashes.iter().copied().map(Item))
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<Hash>, D::Error> {
        deserializer.deserialize_seq(Items)
    }
}
