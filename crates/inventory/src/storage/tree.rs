//! An ordered map of which every block can keep a copy, since the copies share their nodes.

use std::ops::{Deref, DerefMut};

use borsh::io::{self, Read, Write};
use borsh::{BorshDeserialize, BorshSerialize};
use rpds::RedBlackTreeMapSync;

/// It is encoded as a list, in order of key.
#[derive(Clone)]
pub struct Tree<K: Ord, V>(RedBlackTreeMapSync<K, V>);

impl<K: Ord, V> Default for Tree<K, V> {
    fn default() -> Self {
        Tree(RedBlackTreeMapSync::new_sync())
    }
}

impl<K: Ord, V> Deref for Tree<K, V> {
    type Target = RedBlackTreeMapSync<K, V>;

    fn deref(&self) -> &Self::Target {
        &self.0
    }
}

impl<K: Ord, V> DerefMut for Tree<K, V> {
    fn deref_mut(&mut self) -> &mut Self::Target {
        &mut self.0
    }
}

impl<K: Ord + BorshSerialize, V: BorshSerialize> BorshSerialize for Tree<K, V> {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        Vec::from_iter(self.iter()).serialize(writer)
    }
}

impl<K: Ord + BorshDeserialize, V: BorshDeserialize> BorshDeserialize for Tree<K, V> {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        Ok(Tree(Vec::<(K, V)>::deserialize_reader(reader)?.into_iter().collect()))
    }
}
