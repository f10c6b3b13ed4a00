//! Finds accounts by their keys. A validator asks that for every message to or from a gateway.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::sync::Arc;

use chimera_types::Identity;

use crate::policy::authority::Authority;

type ByKey = BTreeMap<Identity, Vec<String>>;

/// An index of the authority that it was last asked about. Holding on to that keeps it from changing in place.
#[derive(Default)]
pub struct KeyIndex(RefCell<Option<(Arc<Authority>, ByKey)>>);

impl KeyIndex {
    /// The first account, by name, that has this key and passes `test`.
    pub fn find<'a>(
        &self,
        authority: &'a Arc<Authority>,
        key: &Identity,
        test: impl Fn(&str) -> bool,
    ) -> Option<&'a str> {
        let mut cached = self.0.borrow_mut();
        cached.take_if(|(indexed, _)| !Arc::ptr_eq(indexed, authority));
        let (_, by_key) = cached.get_or_insert_with(|| (authority.clone(), by_key(authority)));
        let name = by_key.get(key)?.iter().find(|name| test(name))?;
        authority.accounts.get_key_value(name).map(|(name, _)| name.as_str())
    }
}

fn by_key(authority: &Authority) -> ByKey {
    let mut by_key = ByKey::new();
    for (name, account) in &authority.accounts {
        account.identities.iter().for_each(|key| by_key.entry(*key).or_default().push(name.clone()));
    }
    by_key
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::policy::authority::Account;

    #[test]
    fn the_index_follows_a_change_of_keys() {
        let account = |key| Account { identities: vec![Identity([key; 32])], ..Account::default() };
        let accounts = [("a", 1), ("b", 1), ("c", 2)].map(|(name, key)| (name.to_owned(), account(key))).into();
        let (index, mut authority) = (KeyIndex::default(), Arc::new(Authority { operators: Vec::new(), accounts }));
        assert_eq!(index.find(&authority, &Identity([1; 32]), |name| name != "a"), Some("b"));
        Arc::make_mut(&mut authority).accounts.insert("c".into(), account(3));
        assert_eq!([2, 3].map(|key| index.find(&authority, &Identity([key; 32]), |_| true)), [None, Some("c")]);
    }
}
