//! Only a fleet that is known to be new may drop a key in its first minutes.

use std::fs;

use crate::support::{Fleet, Role, until};

async fn rotate(fleet: &Fleet, times: u32) {
    for _ in 0..times {
        until("a rotation", async || {
            fleet.homing(&["keys", "rotate"]).await.status.success()
        })
        .await;
    }
}

#[tokio::test]
async fn a_new_fleet_drops_keys_at_once_and_one_that_has_lost_its_disk_waits() {
    let mut fleet = Fleet::echoing(&["--balancers", "1", "--backends", "1"]).await;
    rotate(&fleet, 7).await;
    let file = fleet.dir().join("new-fleet");
    until("the file has gone", async || !file.exists()).await;

    let balancer = &fleet.nodes(Role::Balancer)[0];
    fleet.kill(balancer).await;
    let name = format!("balancer-{}", balancer.option("--tunnel").replace(':', "-"));
    fs::remove_dir_all(fleet.dir().join("state").join(name)).unwrap();
    fleet.start_again(balancer).await;
    until("the rotation waits for old phones", async || {
        let output = fleet.homing(&["keys", "rotate"]).await;
        assert!(!output.status.success());
        String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).contains("s more")
    })
    .await;
}
