//! `homing photos`, and the store's place in a backend.

mod import;
mod keeper;
mod settings;

use std::io::{self, BufWriter, Write};
use std::path::PathBuf;
use std::pin::pin;
use std::time::SystemTime;

use anyhow::{Result, ensure};
use futures_util::StreamExt;
use homing_courier::Name;
use homing_store::{PhotoStore, Races};
use humantime_serde::re::humantime;
use time::OffsetDateTime;
use time::format_description::well_known::Rfc3339;

use crate::config::{self, Nested};
use crate::operator::NotYet;
use crate::report;
pub use keeper::Keeper;
pub use settings::{S3, connect, create, memories};

pub type PhotosArgs = Nested<PhotosCommand>;

#[derive(clap::Subcommand)]
pub enum PhotosCommand {
    /// Make the store that courier.photos names, or accept a copy of one as the store
    Create,
    /// Print a line of JSON for each photo, in no set order
    List {
        /// Only this driver's
        #[arg(long)]
        driver: Option<Name>,
        /// Only those stored or sent again since a time, such as 2027-01-06T10:00:00Z, or in the last 2h
        #[arg(long, value_name = "TIME", value_parser = parse_since)]
        since: Option<SystemTime>,
    },
    /// Write one photo to standard output
    Read { driver: Name, delivery: Name },
    /// Copy into the store the photos and revocations of other stores' folders
    Import {
        #[arg(required = true, value_name = "FOLDER")]
        folders: Vec<PathBuf>,
    },
}

pub async fn run(args: PhotosArgs) -> Result<()> {
    let config = args.config.load()?;
    match args.command {
        PhotosCommand::Create => {
            let (store, used) = settings::create_dated(&config).await?;
            // A store that holds photos must be accepted all the same.
            if let Err(error) = store.check_prefix().await {
                report(format_args!("warning: {error}"));
            }
            let unused = "\nNo backend has left a step in it. If you meant a store that was in use, check the path and its mount.";
            let since = used.map_or(unused.into(), |time| {
                let time = humantime::format_rfc3339_seconds(time);
                format!("\nBackends last used it at {time}. If it is a copy, it lacks the photos that were confirmed after that.")
            });
            crate::print(format!("{} is ready{since}", describe(&store)))
        }
        PhotosCommand::List { driver, since } => {
            list(&connect(&config).await?, driver, since).await
        }
        PhotosCommand::Read { driver, delivery } => {
            let store = connect(&config).await?;
            let photo = store.read(driver.as_str(), delivery.as_str()).await?;
            let none = || NotYet(format!("driver {driver} has no photo for {delivery}"));
            let (photo, mut output) = (photo.ok_or_else(none)?, io::stdout());
            crate::written(output.write_all(&photo).and_then(|()| output.flush()))
        }
        PhotosCommand::Import { folders } => {
            let store = connect(&config).await?;
            store.check_races().await?;
            import::run(&store, &folders).await
        }
    }
}

pub fn describe(store: &PhotoStore) -> String {
    let races = match store.races() {
        Some(Races::CreateIfAbsent) => " (with create-if-absent)",
        Some(Races::Claims) => " (with claims, for lack of create-if-absent)",
        None => "",
    };
    format!("{}{races}", store.location())
}

async fn list(store: &PhotoStore, driver: Option<Name>, since: Option<SystemTime>) -> Result<()> {
    let mut photos = pin!(store.list(driver.as_ref().map(Name::as_str)));
    let mut output = BufWriter::new(io::stdout());
    let mut is_whole = true;
    while let Some(photo) = photos.next().await {
        let Ok(photo) = photo.inspect_err(|error| report(format_args!("cannot list: {error}")))
        else {
            is_whole = false;
            continue;
        };
        if since.is_some_and(|since| photo.stored < since) {
            continue;
        }
        let stored = humantime::format_rfc3339_millis(photo.stored.max(SystemTime::UNIX_EPOCH));
        let line = serde_json::json!({
            "driver": photo.driver,
            "delivery": photo.delivery,
            "bytes": photo.bytes,
            "stored": stored.to_string(),
        });
        if let error @ Err(_) = writeln!(output, "{line}") {
            return crate::written(error);
        }
    }
    crate::written(output.flush())?;
    ensure!(
        is_whole,
        "this list may lack photos: mend the causes above, and run this again"
    );
    Ok(())
}

/// A time with no offset is in UTC.
fn parse_since(text: &str) -> Result<SystemTime, String> {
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
