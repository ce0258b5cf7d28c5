//! A client that goes straight to a store. Only `Writes::Homing` uses any of Homing's code.

use std::fs;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use aws_lc_rs::digest::{SHA256, digest};
use bytes::Bytes;
use futures_util::future::try_join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use homing_store::PhotoStore;
use object_store::aws::{AmazonS3Builder, Checksum};
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt, PutPayload};

#[derive(clap::Args)]
pub struct Store {
    /// A folder, or the endpoint of a service with a bucket named photos
    place: String,
    /// For a service, a file with a key's ID and its secret
    keys: Option<PathBuf>,
}

#[derive(clap::Args)]
pub struct WriteArgs {
    #[command(flatten)]
    store: Store,
    #[arg(long)]
    seconds: u64,
    #[arg(long)]
    writers: usize,
    #[arg(long)]
    series: String,
    #[arg(long)]
    writes: Writes,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Writes {
    Put,
    /// Also takes the digest and durably makes a second name, as a folder's readers expect.
    Linked,
    /// What a backend does once it holds a photo. It takes a folder.
    Homing,
}

impl Store {
    fn open(&self) -> Result<Arc<dyn ObjectStore>> {
        let Some(keys) = &self.keys else {
            return Ok(Arc::new(
                LocalFileSystem::new_with_prefix(&self.place)?.with_fsync(true),
            ));
        };
        let keys = fs::read_to_string(keys)?;
        let (id, secret) = keys.trim().split_once(' ').context("expected two words")?;
        let service = AmazonS3Builder::new()
            .with_checksum_algorithm(Checksum::SHA256)
            .with_endpoint(&self.place)
            .with_allow_http(true);
        let keyed = service
            .with_access_key_id(id)
            .with_secret_access_key(secret);
        Ok(Arc::new(keyed.with_bucket_name("photos").build()?))
    }
}

pub async fn write(args: WriteArgs) -> Result<()> {
    let store = args.store.open()?;
    let is_ours = matches!(args.writes, Writes::Homing);
    let ours = is_ours.then(|| PhotoStore::open(args.store.place.as_ref()));
    let ours = ours.transpose()?;
    let end = Instant::now() + Duration::from_secs(args.seconds);
    let writer = |writer| {
        let (store, series, driver) = (store.clone(), args.series.clone(), format!("w{writer}"));
        let (ours, root) = (ours.clone(), PathBuf::from(&args.store.place));
        tokio::spawn(async move {
            if matches!(args.writes, Writes::Linked) {
                fs::create_dir_all(root.join(format!("links/{driver}")))?;
            }
            for number in (0..).take_while(|_| Instant::now() < end) {
                let delivery = format!("{series}{number}");
                let key = Path::from(format!("bare/{driver}/{delivery}"));
                let photo = PutPayload::from(crate::photo(&driver, &delivery, 0));
                match args.writes {
                    Writes::Put => _ = store.put(&key, photo).await?,
                    Writes::Linked => {
                        store.put(&key, photo.clone()).await?;
                        let file = root.join(key.as_ref());
                        let links = root.join(format!("links/{driver}"));
                        let link = move || {
                            std::hint::black_box(digest(&SHA256, &Bytes::from(photo)));
                            fs::hard_link(&file, links.join(key.filename().unwrap_or_default()))?;
                            fs::File::open(links)?.sync_all()
                        };
                        tokio::task::spawn_blocking(link).await??;
                    }
                    Writes::Homing => {
                        let ours = ours.as_ref().context("no folder")?;
                        ours.put(&driver, &delivery, photo.into()).await?;
                    }
                }
                println!("{driver} {delivery} 0 receipt");
            }
            anyhow::Ok(())
        })
    };
    try_join_all((0..args.writers).map(writer))
        .await?
        .into_iter()
        .collect()
}

pub async fn read(store: Store) -> Result<()> {
    let store = store.open()?;
    let identify = async |line: std::io::Result<String>| {
        let line = line?;
        let [driver, delivery, key] = Vec::from_iter(line.split(' '))[..] else {
            anyhow::bail!("expected DRIVER DELIVERY KEY");
        };
        let found = match store.get(&Path::parse(key)?).await {
            Err(object_store::Error::NotFound { .. }) => "missing".into(),
            object => {
                let bytes = object?.bytes().await?;
                let variant =
                    (0..2).find(|&variant| crate::photo(driver, delivery, variant) == bytes);
                variant.map_or("damaged".into(), |variant| variant.to_string())
            }
        };
        println!("{driver} {delivery} {found}");
        anyhow::Ok(())
    };
    let reads = stream::iter(std::io::stdin().lines()).map(identify);
    reads.buffer_unordered(16).try_collect().await
}
