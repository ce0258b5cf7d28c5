//! `homing completions` and `homing man`: the command line's own help, in other forms.

use std::path::Path;

use anyhow::{Context, Result};
use clap::CommandFactory;
use clap_complete::Shell;

use crate::Command;

pub fn completions(shell: Shell) -> Result<String> {
    let mut script = Vec::new();
    clap_complete::generate(shell, &mut Command::command(), "homing", &mut script);
    Ok(String::from_utf8(script)?)
}

pub fn write_man_pages(dir: &Path) -> Result<()> {
    let written = clap_mangen::generate_to(Command::command(), dir);
    written.with_context(|| format!("cannot write to {}", dir.display()))
}
