use std::collections::BTreeSet;

use chimera_ops::wire::Key;
use chimera_ops::{Run, Units};
use proptest::prelude::*;

/// Runs near both ends of the range, where sums overflow.
fn run() -> impl Strategy<Value = Run> {
    (prop_oneof![0..60u16, 65_490..=u16::MAX], 0..8u16)
        .prop_map(|(first, more)| Run { first, last: first.saturating_add(more) })
}

fn both() -> impl Strategy<Value = (Units, BTreeSet<u16>)> {
    prop::collection::vec((run(), any::<bool>()), 0..40).prop_map(|changes| {
        let (mut units, mut model) = (Units::default(), BTreeSet::new());
        for (run, insert) in changes {
            if insert {
                units.insert(run);
                model.extend(run.first..=run.last);
            } else {
                units.remove(run);
                model.retain(|unit| !(run.first..=run.last).contains(unit));
            }
        }
        (units, model)
    })
}

proptest! {
    #[test]
    fn units_behave_as_a_set((one, model) in both(), (other, other_model) in both(), count in 0..30usize) {
        prop_assert!(one.iter().eq(model.iter().copied()));
        prop_assert_eq!(one.len(), model.len());
        prop_assert_eq!(one.lowest(count), model.iter().copied().take(count).collect());
        prop_assert_eq!(one.intersection(&other), model.intersection(&other_model).copied().collect());
        prop_assert_eq!(one.without(&other), model.difference(&other_model).copied().collect());
        prop_assert_eq!(&borsh::from_slice::<Units>(&borsh::to_vec(&one).unwrap()).unwrap(), &one);
        prop_assert!(one.is_empty() || one.to_string().parse() == Ok(one));
    }

    #[test]
    fn a_key_keeps_its_text(text in "\\PC{1,16}|[0-9a-fA]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}") {
        let key = Key::new(&text).unwrap();
        prop_assert_eq!(borsh::from_slice::<Key>(key.encoded()).unwrap().to_string(), text);
    }
}

#[test]
fn runs_that_touch_or_overflow_do_not_decode() {
    for bytes in [&[2, 0, 0, 1, 0][..], &[2, 9, 0, 1, 0], &[1, 0xff, 0xff, 3, 1], &[1, 0x80, 0x80, 4, 0]] {
        assert!(borsh::from_slice::<Units>(bytes).is_err(), "{bytes:?}");
    }
}
