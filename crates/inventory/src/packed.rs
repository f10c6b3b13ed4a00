//! A set of units that is seldom touched and nearly always one run, in half the memory of [`Units`].

use chimera_ops::{Run, Units};

#[derive(Clone, Default)]
pub enum Packed {
    #[default]
    Empty,
    One(Run),
    Many(Box<Units>),
}

impl From<Units> for Packed {
    fn from(units: Units) -> Packed {
        match *units.runs() {
            [] => Packed::Empty,
            [run] => Packed::One(run),
            _ => Packed::Many(Box::new(units)),
        }
    }
}

impl Packed {
    pub fn units(&self) -> Units {
        match self {
            Packed::Empty => Units::default(),
            Packed::One(run) => Units::from(*run),
            Packed::Many(units) => Units::clone(units),
        }
    }

    pub fn edit(&mut self, change: impl FnOnce(&mut Units)) {
        let mut units = match std::mem::take(self) {
            Packed::Many(units) => *units,
            other => other.units(),
        };
        change(&mut units);
        *self = units.into();
    }
}
