//! The `[bridge]` table.

use std::net::SocketAddr;

use serde::Deserialize;

#[derive(Clone, Debug, Default, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Bridge {
    pub tunnel: Option<SocketAddr>,
}
