//! Why a backend does not take a store for the fleet's, in the words of its log.

use crate::trail::step::Step;

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum Doubt {
    #[error(
        "the store is an older state of the fleet's, or another: it lacks photos that were confirmed up to {}, \
         or is a copy that may not be whole. Give this backend the right store, \
         or accept this one with `homing photos create`",
        humantime::format_rfc3339_seconds(.0.time())
    )]
    Lacks(Step),
    #[error(
        "the folder is a copy. Use the right one, or accept this one with `homing photos create`"
    )]
    Copy,
    #[error("no balancer has said which backends there are")]
    NoFleet,
    #[error("no other backend has yet seen this one's mark in its own store")]
    Unwitnessed,
    #[error("no backend has been proven yet")]
    Founding,
    #[error(
        "other backends are silent or cannot reach their store, so nothing shows that this is it. \
         Wait for them, or accept this store with `homing photos create`"
    )]
    NoWitness,
    #[error(
        "the backends have different stores. Give them all one, or accept this one with `homing photos create`"
    )]
    Split,
}
