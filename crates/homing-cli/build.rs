//! Names the commit that is being built. Outside a checkout, `$HOMING_COMMIT` does.

use std::process::Command;

fn git(args: &[&str]) -> Option<String> {
    let output = Command::new("git").args(args).output().ok()?;
    (output.status.success()).then(|| String::from_utf8_lossy(&output.stdout).trim().into())
}

fn main() {
    println!("cargo::rerun-if-env-changed=HOMING_COMMIT");
    if let Some(log) = git(&[
        "rev-parse",
        "--path-format=absolute",
        "--git-path",
        "logs/HEAD",
    ])
    .filter(|it| std::path::Path::new(it).exists())
    {
        println!("cargo::rerun-if-changed={log}");
    }
    let stated = std::env::var("HOMING_COMMIT").ok();
    let commit = stated.or_else(|| git(&["rev-parse", "HEAD"]));
    println!(
        "cargo::rustc-env=HOMING_COMMIT={:.8}",
        commit.unwrap_or("unknown".into())
    );
}
