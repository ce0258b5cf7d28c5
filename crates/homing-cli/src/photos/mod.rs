//! `homing photos`, and the store's place in a backend.

mod create;
mod import;
mod keeper;
mod settings;
mod verify;

use std::io::{self, BufWriter, Write};
use std::path::PathBuf;
use std::pin::pin;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use futures_util::TryStreamExt;
use homing_courier::Name;
use homing_store::{Photo, PhotoStore, Selection};
use humantime_serde::re::humantime;
use time::OffsetDateTime;
use time::format_description::well_known::Rfc3339;

use crate::config::{self, Nested};
use crate::operator::NotYet;
pub use create::{check, prepare};
pub use keeper::Keeper;
pub use settings::{ID_FILE, LedgerUrl, S3, has_password};

pub type PhotosArgs = Nested<PhotosCommand>;

#[derive(clap::Subcommand)]
pub enum PhotosCommand {
    /// Make the store and its ledger, migrate an earlier release's, or accept a copy as the store
    Create,
    /// Print a line of JSON for each photo that has a receipt
    List(Recent),
    /// Write one photo to standard output
    Read { driver: Name, delivery: Name },
    /// Copy into the store the photos and revocations of other stores' folders
    Import {
        #[arg(required = true, value_name = "FOLDER")]
        folders: Vec<PathBuf>,
    },
    /// Erase photos. Their deliveries still take no other photo.
    #[command(group(clap::ArgGroup::new("which").required(true).multiple(true)))]
    Delete {
        /// This driver's
        #[arg(long, group = "which")]
        driver: Option<Name>,
        /// Only this delivery's
        #[arg(long, requires = "driver")]
        delivery: Option<Name>,
        /// Those from before a time, such as 2027-01-06T10:00:00Z, or older than 90d
        #[arg(long, group = "which", value_name = "TIME", value_parser = parse_time)]
        before: Option<SystemTime>,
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
        #[arg(long, value_name = "TIME", value_parser = parse_time)]
        since: Option<SystemTime>,
    },
}

#[derive(clap::Args)]
pub struct Recent {
    /// Only this driver's
    #[arg(long)]
    driver: Option<Name>,
    /// Only those stored since a time, such as 2027-01-06T10:00:00Z, or in the last 2h
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    since: Option<SystemTime>,
}

impl From<Recent> for Selection {
    fn from(Recent { driver, since }: Recent) -> Self {
        Self {
            driver: driver.map(|it| it.as_str().into()),
            since,
            ..Self::default()
        }
    }
}

pub async fn run(args: PhotosArgs) -> Result<()> {
    let config = args.config.load()?;
    let store = settings::store(&config, 0)?;
    let fault = || settings::fault(&config, store.location());
    match args.command {
        PhotosCommand::Create => {
            let created = store.create().await.with_context(fault)?;
            create::describe(&store, &created).await
        }
        PhotosCommand::List(photos) => list(&store, &photos.into()).await.with_context(fault),
        PhotosCommand::Read { driver, delivery } => {
            let photo = match store.read(driver.as_str(), delivery.as_str()).await {
                Err(lost) if lost.kind() == io::ErrorKind::InvalidData => {
                    return Err(NotYet(lost.to_string()).into());
                }
                photo => photo,
            };
            let none = || NotYet(format!("driver {driver} has no photo for {delivery}"));
            let (photo, mut output) = (photo.with_context(fault)?.ok_or_else(none)?, io::stdout());
            crate::written(output.write_all(&photo).and_then(|()| output.flush()))
        }
        PhotosCommand::Import { folders } => import::run(&store, &folders).await,
        PhotosCommand::Delete {
            driver,
            delivery,
            before,
            forget,
        } => {
            let selection = Selection {
                delivery: delivery.map(|it| it.as_str().into()),
                before,
                ..Recent {
                    driver,
                    since: None,
                }
                .into()
            };
            let erased = store.delete(&selection, forget).await.with_context(fault)?;
            crate::print(format!("{erased} photos erased"))
        }
        PhotosCommand::Verify {
            photos,
            clear_unclaimed,
        } => verify::run(&store, &photos.into(), clear_unclaimed).await,
        PhotosCommand::Recover { since } => {
            let created = store.recover().await.with_context(fault)?;
            create::describe(&store, &created).await?;
            verify::run(
                &store,
                &Recent {
                    driver: None,
                    since,
                }
                .into(),
                false,
            )
            .await
        }
    }
}

async fn list(store: &PhotoStore, selection: &Selection) -> Result<()> {
    let (mut photos, mut output) = (pin!(store.list(selection)), BufWriter::new(io::stdout()));
    while let Some(photo) = photos.try_next().await? {
        if let error @ Err(_) = writeln!(output, "{}", to_json(&photo)) {
            return crate::written(error);
        }
    }
    crate::written(output.flush())
}

fn to_json(photo: &Photo) -> serde_json::Value {
    let stored = SystemTime::UNIX_EPOCH + Duration::from_micros(photo.at_us);
    serde_json::json!({
        "driver": photo.driver,
        "delivery": photo.delivery,
        "bytes": photo.bytes,
        "stored": humantime::format_rfc3339_millis(stored).to_string(),
        "key": photo.key,
        "sha256": photo.digest.map(hex::encode),
    })
}

/// A time with no offset is in UTC.
fn parse_time(text: &str) -> Result<SystemTime, String> {
    let parse = |text: &str| OffsetDateTime::parse(text, &Rfc3339).map(SystemTime::from);
    (parse(text).or_else(|_| parse(&format!("{text}Z")))).or_else(|_| {
        let ago = config::parse_duration(text).map_err(|error| {
            format!("not a time like 2027-01-06T10:00:00Z, nor a duration: {error}")
        })?;
        Ok(SystemTime::now()
            .checked_sub(ago)
            .unwrap_or(SystemTime::UNIX_EPOCH))
    })
}
