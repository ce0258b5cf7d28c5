//! The files that tell the server how to mint IDs.

use std::fs::Permissions;
use std::io;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use base64::prelude::{BASE64_STANDARD, Engine};
use homing_fleet::worker::{GuestIds, GuestKey};
use homing_ids::{FILE, Key, Settings};
use homing_route::{Id, Owner};
use serde_json::json;

/// The ID keys that were in use when the last sidecar here stopped.
pub fn keys_in_use(folder: &Path) -> Vec<[u8; 16]> {
    let keys = Settings::read(&folder.join(FILE)).map(|it| it.keys);
    keys.iter().flatten().map(|it| it.id).collect()
}

/// `random` tells this run's server ID from earlier ones.
pub fn publish(folder: &Path, ids: &GuestIds, random: u16) -> io::Result<()> {
    let owner = Owner::guest(ids.worker, random);
    let block = Id { owner, counter: 0 }.to_block();
    let key = |&GuestKey { label, id, reset }| Key {
        config: label,
        id,
        reset,
    };
    let settings = Settings {
        server_id: *block.first_chunk().expect("a block is longer"),
        keys: ids.keys.iter().map(key).collect(),
    };
    let inline = |bytes: &[u8]| json!({ "inline_bytes": BASE64_STANDARD.encode(bytes) });
    let for_envoy = json!({ "resources": [{
        "@type": "type.googleapis.com/envoy.extensions.transport_sockets.tls.v3.Secret",
        "name": "homing",
        "generic_secret": { "secrets": {
            "encryption_key": inline(&settings.keys[0].id),
            "configuration_version": inline(&[settings.keys[0].config]),
        }},
    }]});
    let put = |name, bytes: &[u8]| {
        homing_host::replace_file(&folder.join(name), bytes, |file| {
            file.set_permissions(Permissions::from_mode(0o640))
        })
    };
    put("server-id", &settings.server_id)?;
    put("envoy-secret.json", for_envoy.to_string().as_bytes())?;
    put(FILE, settings.to_file().as_bytes())
}
