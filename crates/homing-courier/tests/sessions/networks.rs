use std::time::Duration;

use homing::Network;
use homing_courier::CourierClient;

use crate::depot::{Depot, config, driver, soon, token};

struct Named(&'static str);

impl Network for Named {
    fn name(&self) -> Option<String> {
        Some(self.0.into())
    }
}

#[tokio::test]
async fn the_backend_and_the_app_know_which_network_carries_the_session() {
    let (depot, _server) = Depot::start(config()).await;
    let client = depot.client();
    assert_eq!(client.link().heard_ago, None);
    let _courier = CourierClient::new(client.clone(), &token(u64::MAX));
    let reported = || depot.courier.presence(&driver())?.network;
    for name in ["wifi", "cell"] {
        client.switch_to(client.add_network(Named(name)));
        soon(async {
            while reported() != name.parse().ok() {
                tokio::time::sleep(Duration::from_millis(5)).await;
            }
        })
        .await;
        let link = client.link();
        assert_eq!((link.network.as_deref(), link.by_tcp), (Some(name), false));
        assert!(link.heard_ago.is_some());
    }
}
