//! The database that settles what a fleet must agree on: receipts, photos' events, revocations
//! and which backends are in touch.
//!
//! Each thing that can be asked is an [`Operation`], which is plain data. [`Ledger::run`] runs it
//! in PostgreSQL or SQLite, and [`Model::run`] in memory on a simulator's clock.
//!
//! | Concern | Operations |
//! |---|---|
//! | Which store this is | [`ReadHead`], [`SetSite`], [`SetState`], [`Remark`], [`ReadHolders`], [`ReadNewestPhoto`], [`ReadClock`], [`CountCommits`] |
//! | Receipts | [`Claim`], [`IsOverQuota`], [`Get`], [`List`], [`Erase`], [`Checkpoint`], [`ListRemnants`], [`DropRemnant`] |
//! | Their dates | [`ReadDate`], [`CountBack`] |
//! | Keys that no photo may take | [`Condemn`], [`Bar`], [`Banish`], [`ReadBar`] |
//! | Slow uploads | [`AddPiece`], [`ReadDraft`], [`FindDrafts`], [`EndDraft`], [`TakeDueDraft`], [`ForgetDraft`], [`ListDrafts`] |
//! | Migration and mending | [`Import`], [`Supplant`], [`Unsettle`], [`SetDigest`], [`FillHeaders`], [`ReplaceKey`], [`AcceptLoss`], [`Seal`] |
//! | Photos' events | [`NumberEvents`], [`ReadEvents`], [`MarkRelay`], [`TrimEvents`] |
//! | Leases | [`Renew`], [`Goodbye`], [`Lapse`], [`Announced`], [`ChangeDeposits`], [`ReadAbandoned`] |
//! | Kept updates | [`Keep`], [`Collect`], [`ClearExpired`] |
//! | Revocations | [`Revoke`], [`ReadRevocations`] |
//! | Tokens' keys and time | [`ReadSigners`], [`RecordTokenKeys`], [`RecordFleet`], [`WithdrawJwtKey`], [`RecordKeySet`], [`ReadKeySet`] |
//!
//! An operation, or a `Vec` of them, takes one round trip, so a paused caller holds no lock. Each
//! operation's changes are committed together. Every answer, even a read's, waits for a commit that a
//! failover will keep. Every operation is safe to repeat after [`Error::Unknown`].
//!
//! ```
//! use homing_ledger::*;
//!
//! let mut ledger = Model::open(LedgerId([1; 16]), "the label");
//! let claim = Claim {
//!     driver: "ann".into(),
//!     item: "parcel-7".into(),
//!     digest: [7; 32],
//!     bytes: 200_000,
//!     key: "v2/photos/ann/parcel-7.1".into(),
//!     label: "the label".into(),
//!     ..Claim::default()
//! };
//! assert!(matches!(ledger.run(0, &claim), Claimed::New(_)));
//! let rival = Claim { digest: [8; 32], key: "v2/photos/ann/parcel-7.2".into(), ..claim };
//! assert_eq!(ledger.run(0, &rival), Claimed::Conflict);
//! ```

mod database;
mod error;
mod ledger;
mod model;
mod moving;
mod rules;
mod script;

pub use database::lanes::Lane;
pub use database::postgres::url::PostgresUrl;
pub use error::{DISK_IS_FULL, Error, Refusal};
pub use ledger::{Ledger, Location};
pub use model::Model;
pub use rules::bars::{Banish, Bar, Barred, Condemn, ForgetContent, IsForgotten, ReadBar};
pub use rules::dates::{CountBack, Date, ReadDate};
pub use rules::deposits::{Abandoned, ChangeDeposits, Deposit, ReadAbandoned};
pub use rules::drafts::{
    AddPiece, Added, Draft, DraftId, EndDraft, FindDrafts, ForgetDraft, ListDrafts, Piece,
    ReadDraft, TakeDueDraft,
};
pub use rules::epochs::{EndEpoch, ReadEpochEnd, SkipEpochs, WasSkipped};
pub use rules::events::{
    Event, EventCursor, EventPage, MarkRelay, NumberEvents, Origin, ReadEvents, TrimEvents,
};
pub use rules::head::{AcceptLoss, Head, LedgerId, Part, ReadHead, SetSite, SetState, Site, State};
pub use rules::items::{Extras, ItemId};
pub use rules::kept::{ClearExpired, Collect, IsReplaced, Keep, Kept, KeptId, KeptPage, Retire};
pub use rules::keys::{key_ending, key_times_us};
pub use rules::leases::{Announced, Goodbye, Lapse, Quiet, Renew, Renewed};
pub use rules::marks::{ReadClock, ReadHolders, ReadNewestPhoto, Remark};
pub use rules::moves::{IsSealed, LoseEvents, Seal};
pub use rules::photos::{
    Digest, Erase, FillHeaders, Get, Import, List, Photo, PhotoKey, ReplaceKey, SetDigest,
    Supplant, Unsettle,
};
pub use rules::receipts::{Claim, Claimed, IsOverQuota, Quota};
pub use rules::remnants::{DropRemnant, ListRemnants};
pub use rules::revocations::{ReadRevocations, Revocation, RevocationPage, Revoke, Revoked};
pub use rules::roll::{Lease, Roll, RollChanges};
pub use rules::room::{Checkpoint, ReadFreeBytes, TryRoom};
pub use rules::signers::{
    Edition, ReadKeySet, ReadSigners, RecordFleet, RecordKeySet, RecordTokenKeys, Signers,
    WithdrawJwtKey,
};
pub use rules::witness::CountCommits;
pub use script::Operation;
