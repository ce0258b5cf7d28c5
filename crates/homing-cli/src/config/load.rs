//! Reads the file, applies the command line, and remembers where each value came from.

use std::path::{Path, PathBuf};
use std::str::FromStr;

use anyhow::{Context, Result, anyhow};
use toml::de::DeTable;
use toml::{Table, Value};

use super::Config;

#[derive(Clone, clap::Args)]
pub struct ConfigArgs {
    /// The fleet's configuration file
    #[arg(
        short,
        long,
        global = true,
        value_name = "FILE",
        env = "HOMING_CONFIG",
        default_value = "homing.toml"
    )]
    pub config: PathBuf,
    /// Override a key of the file, as in backend.drain=5s (repeatable)
    #[arg(long, value_name = "KEY=VALUE")]
    pub set: Vec<Override>,
}

impl ConfigArgs {
    pub fn load(&self) -> Result<Config> {
        let text = std::fs::read_to_string(&self.config).with_context(|| {
            format!(
                "cannot read {} (name it with --config, or write one with `homing init`)",
                self.config.display()
            )
        })?;
        Origin {
            file: self.config.clone(),
            text,
            overrides: self.set.clone(),
        }
        .parse()
    }
}

#[derive(Clone, Debug)]
pub struct Override {
    /// The key with its tables, joined by dots.
    name: String,
    value: Value,
}

impl Override {
    pub fn new(table: &str, key: &str, value: impl Into<Value>) -> Self {
        Self {
            name: format!("{table}.{key}"),
            value: value.into(),
        }
    }
}

impl FromStr for Override {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        const FORM: &str = "expected TABLE.KEY=VALUE, such as backend.drain=5s";
        let (name, value) = text.split_once('=').ok_or(FORM)?;
        let (table, key) = name.trim().split_once('.').ok_or(FORM)?;
        // Strings need no quotes here, since a shell would strip them.
        let value = value.trim();
        Ok(Self::new(
            table,
            key,
            value.parse::<Value>().unwrap_or_else(|_| value.into()),
        ))
    }
}

impl std::fmt::Display for Override {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{}={}", self.name, self.value)
    }
}

/// The text and the overrides that a `Config` was made from.
#[derive(Clone, Debug, Default)]
pub struct Origin {
    file: PathBuf,
    text: String,
    overrides: Vec<Override>,
}

impl Origin {
    /// A path from the file, which starts at the file's folder.
    pub fn path(&self, path: impl AsRef<Path>) -> PathBuf {
        self.file.with_file_name("").join(path)
    }

    pub fn is_overridden(&self, name: &str) -> bool {
        self.overrides.iter().any(|set| set.name == name)
    }

    /// Fails if every user can read the file that set this key.
    pub fn expect_private(&self, name: &str) -> Result<()> {
        if !self.is_overridden(name) {
            crate::files::read_secret(&self.file)?;
        }
        Ok(())
    }

    /// Where the key `TABLE.KEY` was set, to begin an error message.
    pub fn at(&self, name: &str) -> String {
        let (table, key) = name.split_once('.').expect("a key with its table");
        if self.is_overridden(name) {
            return format!("command line: {name}");
        }
        let root = DeTable::parse(&self.text).ok();
        let value = root
            .as_ref()
            .and_then(|root| root.get_ref().get(table)?.get_ref().get(key));
        format!(
            "{}: {name}",
            self.place(value.map(|value| value.span().start))
        )
    }

    fn place(&self, offset: Option<usize>) -> String {
        let file = self.file.display();
        match offset {
            Some(offset) => {
                let newlines = self.text.bytes().take(offset).filter(|&byte| byte == b'\n');
                format!("{file}:{}", newlines.count() + 1)
            }
            None => file.to_string(),
        }
    }

    /// Text from a web page may hold a space that looks like TOML's and is not.
    fn odd_space(&self, offset: usize) -> Option<String> {
        let number = self.text.get(..offset)?.matches('\n').count();
        let mut line = self.text.lines().nth(number)?.chars();
        let code = line.find(|it| it.is_whitespace() && !it.is_ascii())? as u32;
        Some(format!(
            "; replace the line's U+{code:04X} with a plain space"
        ))
    }

    fn parse(self) -> Result<Config> {
        // The file is read alone first, since merging loses the lines.
        toml::from_str::<Config>(&self.text).map_err(|error| {
            let offset = error.span().map(|span| span.start);
            let hint = offset.and_then(|it| self.odd_space(it)).unwrap_or_default();
            anyhow!("{}: {}{hint}", self.place(offset), error.message())
        })?;
        let mut root: Table = self.text.parse()?;
        for set in &self.overrides {
            let (tables, key) = set.name.rsplit_once('.').expect("a key with its table");
            let table = tables.split('.').try_fold(&mut root, |table, name| {
                let inner = table.entry(name).or_insert_with(|| Table::new().into());
                inner
                    .as_table_mut()
                    .with_context(|| format!("command line: `{name}` is not a table"))
            })?;
            table.insert(key.to_owned(), set.value.clone());
        }
        let config: Config = root.try_into().map_err(|error| {
            anyhow!(
                "command line: {}",
                error.to_string().trim().replace('\n', " ")
            )
        })?;
        Ok(Config {
            origin: self,
            ..config
        })
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    const MINIMAL: &str =
        "[fleet]\nbalancers = ['lb.example:4434']\nbackend_network = '10.0.0.0/16'\n";

    fn parse(text: &str, overrides: &[&str]) -> Result<Config> {
        let overrides = overrides.iter().map(|set| set.parse().unwrap()).collect();
        Origin {
            file: "etc/homing.toml".into(),
            text: text.into(),
            overrides,
        }
        .parse()
    }

    #[test]
    fn each_fault_is_named_with_its_file_and_line() {
        for (lines, cause) in [
            ("[backend]\ndrian = '5s'", "unknown field `drian`"),
            ("[backend]\ndrain =\u{a0}'5s'", "U+00A0 with a plain space"),
            ("\n[balanser]", "unknown field `balanser`"),
            ("[backend]\ndrain = 5", "expected a duration"),
            ("[backend]\nthreads = 0", "nonzero"),
            ("[forward]\nto = 'http://db:80'", "expected HOST:PORT"),
            (
                "\nbackend_ports = [9, 1]",
                "the first port and then the last",
            ),
            ("\n[forward]", "missing field `to`"),
            ("\nbalancers = []", "duplicate key"),
        ] {
            let error = parse(&format!("{MINIMAL}{lines}"), &[])
                .unwrap_err()
                .to_string();
            assert!(
                error.starts_with("etc/homing.toml:5: ") && error.contains(cause),
                "{error}"
            );
        }
    }

    #[test]
    fn a_file_saved_on_windows_reads_the_same() {
        let saved = format!("\u{feff}{}", MINIMAL.replace('\n', "\r\n"));
        let config = parse(&saved, &[]).unwrap();
        assert_eq!(config.fleet, parse(MINIMAL, &[]).unwrap().fleet);
        assert_eq!(
            config.origin.at("fleet.backend_network"),
            "etc/homing.toml:3: fleet.backend_network"
        );
    }

    #[test]
    fn the_last_override_wins_and_takes_the_blame() {
        let sets = [
            "backend.drain=1s",
            "backend.drain=5s",
            "forward.anonymous=true",
            "forward.to=[::1]:80",
        ];
        let config = parse(MINIMAL, &sets).unwrap();
        assert_eq!(config.backend.drain, Duration::from_secs(5));
        assert_eq!(
            config.origin.at("backend.drain"),
            "command line: backend.drain"
        );
        assert_eq!(config.forward.unwrap().to.to_string(), "[::1]:80");

        let error = parse(MINIMAL, &["backend.drian=5s"])
            .unwrap_err()
            .to_string();
        assert!(
            error.starts_with("command line: unknown field `drian`"),
            "{error}"
        );
    }

    #[test]
    fn relative_paths_start_beside_the_file() {
        let origin = parse(MINIMAL, &[]).unwrap().origin;
        assert_eq!(origin.path("ca.pem"), Path::new("etc/ca.pem"));
        assert_eq!(origin.path("/run/ca.pem"), Path::new("/run/ca.pem"));
    }
}
