//! Many phones, each with one session and an echo every 100 ms. `served SECONDS` counts those that
//! have had an echo within that time.

use std::sync::Arc;
use std::time::{Duration, Instant};

use homing::Client;
use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::sleep;

use crate::server::PROTOCOL;
use crate::{Outcome, destination, obey};

type LastEcho = Arc<Mutex<Option<Instant>>>;

pub async fn run(address: &str, ca: &str, count: usize) -> Outcome<()> {
    let echoes: Vec<LastEcho> = (0..count).map(|_| Arc::default()).collect();
    for last in &echoes {
        let client = Client::new(destination(address, ca, PROTOCOL)?)?;
        tokio::spawn(talk(client, last.clone()));
        sleep(Duration::from_millis(2)).await;
    }
    obey(async |words| {
        let ["served", seconds] = words else {
            panic!("there is no command {words:?}");
        };
        let span = Duration::from_secs(seconds.parse()?);
        let times = echoes.iter().filter_map(|last| *last.lock());
        Ok(times.filter(|at| at.elapsed() < span).count().to_string())
    })
    .await
}

async fn talk(client: Client, last: LastEcho) -> Outcome<()> {
    let session = client.session().await?;
    let (mut send, mut recv) = session.open_bi().await?;
    for record in 0.. {
        send.write_u64(record).await?;
        assert_eq!(recv.read_u64().await?, record, "the echo is wrong");
        *last.lock() = Some(Instant::now());
        sleep(Duration::from_millis(100)).await;
    }
    Ok(())
}
