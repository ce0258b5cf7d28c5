//! One backend's view of a ledger, for fault cases: `ledger-probe URL`. It answers each line of input with a line.
//!
//! The commands are `create`, `claim DELIVERY DIGEST`, `get DELIVERY`, `revoke` and `accept`.

use homing_ledger::*;

async fn answer(ledger: &Ledger, line: &str) -> anyhow::Result<String> {
    let (driver, label) = ("ann".to_owned(), "probe".to_owned());
    let words: Vec<_> = line.split(' ').collect();
    Ok(match words[..] {
        ["create"] => {
            ledger.create().await?;
            ledger
                .run(&SetSite(Site {
                    label,
                    ..Site::default()
                }))
                .await?;
            format!("{:?}", ledger.run(&SetState(State::Open)).await?)
        }
        ["claim", delivery, digest] => {
            let key = format!("{delivery}.{}", fastrand::u64(..));
            let claim = Claim {
                driver,
                item: delivery.into(),
                digest: [digest.parse()?; 32],
                key,
                label,
                ..Claim::default()
            };
            format!("{:?}", ledger.run(&claim).await?)
        }
        ["get", delivery] => format!(
            "{:?}",
            ledger
                .run(&Get {
                    driver,
                    item: delivery.into()
                })
                .await?
        ),
        ["revoke"] => format!(
            "{:?}",
            ledger
                .revoke(&Revoke {
                    driver,
                    sequence: None,
                    until_s: u64::MAX
                })
                .await?
        ),
        ["accept"] => {
            ledger.run(&AcceptLoss).await?;
            format!("{:?}", ledger.run(&SetState(State::Open)).await?)
        }
        _ => anyhow::bail!("no such command"),
    })
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> anyhow::Result<()> {
    let ledger = Ledger::new(Location::postgres(
        &std::env::args().nth(1).unwrap_or_default(),
    )?);
    for line in std::io::stdin().lines() {
        match answer(&ledger, &line?).await {
            Ok(answer) => println!("{answer}"),
            Err(error) => println!("Error: {error}"),
        }
    }
    Ok(())
}
