//! `homing photos`, and the store's place in a backend.

mod create;
mod import;
mod keeper;
pub mod migrate;
mod moment;
pub mod settings;
mod verify;

use std::io::{self, BufWriter, Write};
use std::path::PathBuf;
use std::pin::pin;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use futures_util::{Stream, StreamExt, TryStreamExt};
use homing_courier::Name;
use homing_store::{Draft, ItemId, Photo, PhotoStore, Selection};
use humantime_serde::re::humantime;
use serde_json::{Value, json};

use crate::config::Nested;
use crate::operator::NotYet;
use crate::token;
pub use create::{check, prepare};
pub use keeper::Keeper;
use moment::Moment;
pub use settings::{ID_FILE, LedgerUrl, S3, has_password};

pub type PhotosArgs = Nested<PhotosCommand>;

#[derive(clap::Subcommand)]
pub enum PhotosCommand {
    /// Make the store and its ledger, migrate an earlier release's, or accept a copy as the store
    Create,
    /// Add this release's tables to the ledger. The previous release's backends keep working.
    Migrate {
        /// Shut out the previous release's backends for good, once none of them runs
        #[arg(long)]
        finish: bool,
    },
    /// Print a line of JSON for each photo or other item that has a receipt
    List {
        #[command(flatten)]
        photos: Recent,
        /// List instead the slow uploads that have pieces in the store and no outcome
        #[arg(long)]
        unfinished: bool,
    },
    /// Write a delivery's photo, or its item of this name, to standard output
    Read {
        /// The driver's name
        driver: Name,
        /// The delivery's ID
        delivery: Name,
        /// The item's name [default: the photo, which has none]
        name: Option<Name>,
    },
    /// Copy into the store the photos and revocations of other stores' folders
    Import {
        /// The folder of another store, or a backup of one
        #[arg(required = true, value_name = "FOLDER")]
        folders: Vec<PathBuf>,
        /// End a move: close each folder's own ledger for good, and take all that it holds
        #[arg(long = "final")]
        is_final: bool,
    },
    /// Erase photos, other items and unfinished uploads. Without --forget, no other body can take an erased one's place.
    #[command(group(clap::ArgGroup::new("which").required(true).multiple(true)))]
    Delete {
        /// Erase this driver's items
        #[arg(long, group = "which")]
        driver: Option<Name>,
        /// Only the items of this delivery
        #[arg(long, requires = "driver")]
        delivery: Option<Name>,
        /// Only the items of this name, which is empty for a delivery's photo
        #[arg(long)]
        name: Option<String>,
        /// Erase the items from before a time, such as 2027-01-06T10:00:00Z, or older than 90d
        #[arg(long, group = "which", value_name = "TIME")]
        before: Option<Moment>,
        /// Erase the receipts too, so that each delivery can get another
        #[arg(long)]
        forget: bool,
    },
    /// Name each receipt whose photo is missing or damaged, and clear orphans
    Verify {
        #[command(flatten)]
        photos: Recent,
        /// Also clear orphans that are no copy of a receipt's photo. Never after a restore, before `recover`.
        #[arg(long)]
        clear_unclaimed: bool,
    },
    /// After a restore or loss of the ledger or the store, mend what can be, and say what was lost
    Recover {
        /// Verify only the photos since this time
        #[arg(long, value_name = "TIME")]
        since: Option<Moment>,
    },
}

#[derive(clap::Args)]
pub struct Recent {
    /// Only this driver's items
    #[arg(long)]
    driver: Option<Name>,
    /// Only those stored since a time, such as 2027-01-06T10:00:00Z, or in the last 2h
    #[arg(long, value_name = "TIME")]
    since: Option<Moment>,
}

impl Recent {
    async fn select(self, store: &PhotoStore) -> io::Result<Selection> {
        Ok(Selection {
            driver: self.driver.map(|it| it.as_str().into()),
            since: match self.since {
                Some(since) => Some(since.earliest(store).await?),
                None => None,
            },
            ..Selection::default()
        })
    }
}

pub async fn run(args: PhotosArgs) -> Result<()> {
    let config = args.config.load()?;
    let store = match args.command {
        PhotosCommand::List { .. } | PhotosCommand::Read { .. } | PhotosCommand::Import { .. } => {
            settings::any_store(&config)?
        }
        _ => settings::store(&config, 0)?,
    };
    let fault = || settings::fault(&config, store.location());
    crate::logging::print_store_warnings();
    match args.command {
        PhotosCommand::Create => {
            migrate::if_needed(store.ledger())
                .await
                .with_context(fault)?;
            let created = store.create().await.with_context(fault)?;
            migrate::record(&config, store.ledger()).await?;
            create::describe(&store, &created).await?;
            create::expect_no_doubt(&created)
        }
        PhotosCommand::Migrate { finish } => migrate::run(&config, &store, finish).await,
        PhotosCommand::List { photos, unfinished } => {
            let photos = photos.select(&store).await.with_context(fault)?;
            let lines = match unfinished {
                true => store
                    .unfinished(&photos)
                    .map_ok(draft_to_json)
                    .left_stream(),
                false => store.list(&photos).map_ok(|it| to_json(&it)).right_stream(),
            };
            print_lines(lines).await.with_context(fault)
        }
        PhotosCommand::Read {
            driver,
            delivery,
            name,
        } => {
            let item = ItemId {
                delivery: delivery.as_str().into(),
                name: name.as_ref().map_or("", Name::as_str).into(),
            };
            let kind = name.map_or("photo".into(), |name| format!("item {name}"));
            let photo = match store.read(driver.as_str(), item).await {
                Err(lost) if lost.kind() == io::ErrorKind::InvalidData => {
                    return Err(NotYet(lost.to_string()).into());
                }
                photo => photo,
            };
            let none = || NotYet(format!("driver {driver} has no {kind} for {delivery}"));
            let (photo, mut output) = (photo.with_context(fault)?.ok_or_else(none)?, io::stdout());
            crate::written(output.write_all(&photo).and_then(|()| output.flush()))
        }
        PhotosCommand::Import { folders, is_final } => {
            import::run(&store, &folders, is_final).await
        }
        PhotosCommand::Delete {
            driver,
            delivery,
            name,
            before,
            forget,
        } => {
            let mut selection = Selection {
                driver: driver.map(|it| it.as_str().into()),
                delivery: delivery.map(|it| it.as_str().into()),
                name,
                ..Selection::default()
            };
            if let Some(Moment::At(time)) = before {
                selection.before = Some(time);
            }
            let deleted = match before {
                Some(Moment::Ago(age)) => store.delete_older(age, &mut selection, forget).await,
                _ => store.delete(&selection, forget).await.map(|it| (it, None)),
            };
            let (erased, doubtful) = deleted.with_context(fault)?;
            crate::print(format!("{erased} photos erased"))?;
            let undated = store.undated(&selection).await.with_context(fault)?;
            for photo in &undated {
                crate::print(to_json(photo).to_string())?;
            }
            let doubt = "release 0.3 wrote these, so they may have the time of a copying: delete by --delivery those that should go";
            anyhow::ensure!(undated.is_empty(), NotYet(doubt.into()));
            if let Some(bounds) = doubtful {
                let [sure, latest] =
                    [*bounds.start(), *bounds.end()].map(humantime::format_rfc3339_seconds);
                anyhow::bail!(NotYet(format!(
                    "spared the items from {sure} to {latest}, whose age is in doubt: this machine's clock differs from the ledger's, or a long time with no receipt may be a clock's jump. Check both clocks, and if those items should go, give --before a time"
                )));
            }
            Ok(())
        }
        PhotosCommand::Verify {
            photos,
            clear_unclaimed,
        } => {
            let photos = photos.select(&store).await.with_context(fault)?;
            verify::run(&store, &photos, clear_unclaimed).await
        }
        PhotosCommand::Recover { since } => {
            migrate::if_needed(store.ledger())
                .await
                .with_context(fault)?;
            let created = store.recover().await.with_context(fault)?;
            migrate::record(&config, store.ledger()).await?;
            create::describe(&store, &created).await?;
            if created.restored_to.is_none() {
                crate::print(
                    "The ledger, or a part of it, had no receipt to date it by. If it is new or was restored, its small items, headers and events are lost, and you must repeat the revocations, lifts, withdrawals of JWT keys, deletions and kept updates of all time.".into(),
                )?;
            }
            let driver = None;
            let photos = (Recent { driver, since }.select(&store).await).with_context(fault)?;
            let mut verified = verify::run(&store, &photos, false).await;
            if let Err(doubt) = create::expect_no_doubt(&created) {
                match verified {
                    Ok(()) => verified = Err(doubt),
                    Err(_) => crate::report(format_args!("{doubt}")),
                }
            }
            // The list may have gone back with the ledger, or this machine's file may be old. Only the operator knows.
            if let Ok(keys) = token::keys(&config) {
                let keys = token::compare(&config, &keys, store.ledger()).await?;
                if keys.lacking + keys.unlisted > 0 {
                    if verified.is_ok() {
                        return Err(keys.fault().into());
                    }
                    crate::report(format_args!("{}", keys.fault().0));
                }
            }
            verified
        }
    }
}

async fn print_lines(lines: impl Stream<Item = io::Result<Value>>) -> Result<()> {
    let (mut lines, mut output) = (pin!(lines), BufWriter::new(io::stdout()));
    while let Some(line) = lines.try_next().await? {
        if let error @ Err(_) = writeln!(output, "{line}") {
            return crate::written(error);
        }
    }
    crate::written(output.flush())
}

fn to_json(photo: &Photo) -> Value {
    let mut line = describe(&photo.driver, &photo.item, photo.bytes, photo.at_us);
    line["key"] = json!(photo.body().is_none().then_some(&photo.key));
    line["sha256"] = json!(photo.digest.map(hex::encode));
    if let Some(extras) = photo.extras.as_ref().filter(|it| !it.headers.is_empty()) {
        line["headers"] = json!(homing_store::headers(extras));
    }
    line
}

fn draft_to_json(draft: Draft) -> Value {
    describe(&draft.id.driver, &draft.item, draft.bytes, draft.at_us)
}

fn describe(driver: &str, item: &ItemId, bytes: u64, at_us: u64) -> Value {
    let stored = SystemTime::UNIX_EPOCH + Duration::from_micros(at_us);
    let mut line = json!({
        "driver": driver,
        "delivery": item.delivery,
        "bytes": bytes,
        "stored": humantime::format_rfc3339_millis(stored).to_string(),
    });
    if !item.name.is_empty() {
        line["name"] = json!(item.name);
    }
    line
}
