//! Talks to `echo_server` on one stream, from a new socket each time.

use homing::{Client, Destination};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

#[tokio::main]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let roots = [std::fs::read("echo.der")?.into()];
    let client = Client::new(Destination::new("localhost:4433", roots, b"echo")?)?;
    let (mut send, mut recv) = client.session().await?.open_bi().await?;

    for stop in 1..=5 {
        // A phone does this when its system reports a change of network.
        if let Some(path) = client.active_path() {
            client.path_lost(path);
        }
        let path = client.rebind()?;

        send.write_u32(stop).await?;
        println!("stop {} confirmed on {path:?}", recv.read_u32().await?);
    }

    drop((send, recv));
    client.shutdown().await;
    Ok(())
}
