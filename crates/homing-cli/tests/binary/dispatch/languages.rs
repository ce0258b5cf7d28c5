//! Dispatchers in Python and Node. `.ci/steps/dispatch` installs what they need.

use std::cell::Cell;
use std::process::Stdio;

use futures_util::future::join_all;
use nix::sys::signal::Signal;
use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader, Lines};
use tokio::process::{Child, ChildStdout, Command};

use super::doors::doors;
use super::rig::{Nats, Phone, fleet, show, update};
use crate::support::{Role, until, within};

const ROOT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");
const PYTHON: &str = "crates/homing-dispatcher/python";

pub fn start(argv: &[&str]) -> (Child, Lines<BufReader<ChildStdout>>) {
    let mut command = Command::new(argv[0]);
    command
        .args(&argv[1..])
        .current_dir(ROOT)
        .kill_on_drop(true);
    command.envs([
        ("PYTHONPATH", PYTHON),
        ("PYTHONDONTWRITEBYTECODE", "1"),
        ("NODE_PATH", "target/node/node_modules"),
    ]);
    let mut child = command
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .spawn()
        .unwrap();
    let lines = BufReader::new(child.stdout.take().unwrap()).lines();
    (child, lines)
}

#[tokio::test]
#[ignore = "needs nats-server and Python's packages"]
async fn each_python_example_routes_a_driver_who_arrives() {
    for has_doors in [false, true] {
        let nats = Nats::start(1, &[]).await;
        let (fleet, urls) = (fleet(&nats, 2).await, nats.urls());
        let (_python, mut lines) = match has_doors {
            true => start(&[
                "python3",
                "examples/dispatcher.py",
                fleet.dir().to_str().unwrap(),
                &urls,
            ]),
            false => start(&["python3", "examples/plain_dispatcher.py", &urls]),
        };
        let mut expect = async |line: &str| {
            let said = within(line, lines.next_line()).await;
            assert_eq!(said.unwrap().unwrap(), line);
        };
        expect("listening").await;
        let mut phone = Phone::of(&fleet, "ann.lee").await;
        expect("arrived ann.lee").await;
        let route = show(&mut phone.updates).await;
        assert_eq!(route.unwrap(), b"route for ann.lee");
        expect("route ann.lee read").await;
        phone.courier.ping(b"here").await.unwrap();
        expect("ping ann.lee here").await;
        phone.upload("parcel-1").await.unwrap();
        expect("photo ann.lee parcel-1").await;
    }
}

#[tokio::test]
#[ignore = "needs nats-server and Python's packages"]
async fn the_python_library_goes_on_while_backends_and_servers_fail() {
    let mut nats = Nats::start(3, &[]).await;
    let mut fleet = fleet(&nats, 3).await;
    let names = Vec::from_iter((0..8).map(|it| format!("d{it}")));
    let phones = join_all(names.iter().map(|it| Phone::of(&fleet, it))).await;
    join_all(phones.iter().map(|it| it.upload("1"))).await;
    let (script, folder) = (format!("{PYTHON}/check.py"), fleet.dir().to_str().unwrap());
    let (_python, mut lines) = start(&["python3", &script, folder, &nats.urls(), "8"]);

    // For each driver: the updates that were shown, and the pings that were heard. A phone answers each update with one.
    let counts = vec![[Cell::new(0), Cell::new(0)]; names.len()];
    let drive = async |((name, mut phone), [shown, _]): ((&String, Phone), &[Cell<u64>; 2])| {
        loop {
            let got = show(&mut phone.updates).await;
            shown.set(shown.get() + 1);
            assert_eq!(got, Some(update(name, shown.get())));
            let ping = shown.get().to_string();
            phone.courier.ping_confirmed(ping.as_bytes()).await.unwrap();
        }
    };
    let listen = async {
        while let Some(line) = lines.next_line().await.unwrap() {
            let [name, number, word] = Vec::from_iter(line.split(' ')).try_into().unwrap();
            let [shown, heard] = &counts[name[1..].parse::<usize>().unwrap()];
            let number: u64 = number.parse().unwrap();
            match word {
                "read" => assert!(number <= shown.get(), "{line}"),
                "ping" => assert_eq!(heard.replace(number) + 1, number, "{line}"),
                _ => assert_ne!(word, "superseded"),
            }
        }
    };
    let flows = async || {
        for [shown, heard] in &counts {
            let before = shown.get();
            until("updates and pings to flow", async || {
                heard.get() > before + 2
            })
            .await;
        }
    };
    let backends = fleet.nodes(Role::Backend);
    let faults = async {
        flows().await;
        fleet.kill(&backends[0]).await;
        flows().await;
        fleet.start_again(&backends[0]).await;
        backends[1].signal(Signal::SIGSTOP);
        flows().await;
        backends[1].signal(Signal::SIGCONT);
        for server in 0..3 {
            nats.kill(server).await;
            flows().await;
            nats.start_again(server).await;
        }
        let is_called = async || backends[0].metric("homing_dispatch_door_calls").await == 1.0;
        until("the new backend's door to be found", is_called).await;
    };
    tokio::select! {
        _ = join_all(names.iter().zip(phones).zip(&counts).map(drive)) => unreachable!(),
        () = listen => panic!("the dispatcher has ended"),
        () = faults => {}
    }
}

#[tokio::test]
#[ignore = "needs Python's packages"]
async fn pythons_messages_are_those_of_the_definition() {
    let folder = tempfile::tempdir().unwrap();
    let fresh = folder.path().join("homing_dispatcher");
    std::fs::create_dir(&fresh).unwrap();
    let (mut generate, _) = start(&[
        &format!("{ROOT}/{PYTHON}/generate"),
        fresh.to_str().unwrap(),
    ]);
    assert!(generate.wait().await.unwrap().success());
    for file in [
        "door_pb2.py",
        "door_pb2.pyi",
        "packs_pb2.py",
        "packs_pb2.pyi",
    ] {
        let kept = std::fs::read(format!("{ROOT}/{PYTHON}/homing_dispatcher/{file}"));
        assert!(
            kept.unwrap() == std::fs::read(fresh.join(file)).unwrap(),
            "run `generate`"
        );
    }
}

#[tokio::test]
#[ignore = "needs nats-server and Node's packages"]
async fn a_client_that_node_makes_from_the_definition_gets_every_answer() {
    let nats = Nats::start(1, &[]).await;
    let fleet = fleet(&nats, 1).await;
    let ([backend, address], folder) = (&doors(&nats, 1).await[0], fleet.dir().to_str().unwrap());
    let mut ann = Phone::of(&fleet, "ann").await;
    ann.upload("1").await.unwrap();
    let (mut node, mut lines) = start(&["node", "examples/door_client.cjs", folder, address]);
    let mut input = node.stdin.take().unwrap();
    let mut hear = async || {
        let line = within("an answer", lines.next_line()).await;
        line.unwrap().unwrap().parse::<Value>().unwrap()
    };
    assert_eq!(hear().await, json!({"backend": backend}));
    let huge = json!([{"text": "x".repeat(2 << 20)}]);
    input
        .write_all(format!("{huge}\n").as_bytes())
        .await
        .unwrap();
    let refusal = hear().await;
    assert!(refusal["batch"] == 0 && refusal["error"].to_string().contains("at most"));

    let tries = [
        (json!({"driver": "ann", "sequence": 5}), "READ"),
        (json!({"driver": "ann", "sequence": 4}), "SUPERSEDED"),
        (
            json!({"driver": "ann", "sequence": 4, "sender": "other"}),
            "READ",
        ),
        (json!({"driver": "bob", "sequence": 1}), "OFFLINE"),
        (
            json!({"driver": "bob", "sequence": 2, "keepSeconds": 9}),
            "KEPT",
        ),
        (
            json!({"driver": "bob", "sequence": 3, "key": "route"}),
            "INVALID",
        ),
    ];
    for (tag, (mut update, verdict)) in tries.into_iter().enumerate() {
        (update["tag"], update["text"]) = (tag.into(), "turn left".into());
        let mut answer = json!({"verdict": "UNKNOWN"});
        while answer["verdict"] == "UNKNOWN" {
            input
                .write_all(format!("[{update}]\n").as_bytes())
                .await
                .unwrap();
            answer = tokio::select! {
                answer = hear() => answer,
                shown = show(&mut ann.updates) => {
                    assert_eq!((shown.unwrap(), verdict), (b"turn left".into(), "READ"));
                    hear().await
                }
            };
        }
        assert!(
            answer["tag"] == tag && answer["verdict"] == verdict,
            "{answer}"
        );
        assert_eq!(answer["via"] == **backend, verdict == "READ");
        assert_eq!(answer["error"] != "", verdict == "INVALID");
    }
    drop(input);
    assert!(within("its end", node.wait()).await.unwrap().success());
}
