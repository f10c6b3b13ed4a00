//! Real nodes on loopback. These are one test program so that they run side by side.

mod backups;
mod cluster;
mod common;
mod costs;
mod damage;
mod directories;
mod guards;
mod partners;
mod unread;
