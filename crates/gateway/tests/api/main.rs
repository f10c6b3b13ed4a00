//! The HTTP API, against real nodes.

mod access;
mod admissions;
mod capacity;
mod capped_pulls;
mod changes;
mod cluster;
mod floods;
mod hearsay;
mod https;
mod lagging;
mod long_outages;
mod memory;
mod operations;
mod options;
mod outages;
mod pulls;
mod reading;
mod removals;
mod searches;
mod spanning;
mod streams;
mod validators;
