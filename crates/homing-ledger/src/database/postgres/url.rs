//! A `postgres://` URL. No message and no `Debug` output repeats any part that could be a password.

use std::fmt;
use std::net::IpAddr;
use std::path::{Path, PathBuf};
use std::str::FromStr;

use percent_encoding::percent_decode_str;
use tokio_postgres::Config;
use tokio_postgres::config::{Host, SslMode, TargetSessionAttrs};

use crate::Refusal;

/// One database, at one or more hosts of which one is writable. Beside libpq's usual parameters, it takes these:
///
/// - `standby` is `synchronous` by default, and a server without one is refused. `none` states that there is no
///   failover, and `asynchronous` accepts that a failover can lose receipts.
/// - `sslmode` is `verify-full` by default, except on loopback and Unix sockets. `require` and `verify-ca` mean the same.
///   `disable` turns TLS off.
/// - `sslrootcert` names a PEM file to trust in place of the system's certificates.
/// - `sslcert` and `sslkey` name the PEM files of a client's certificate.
/// - `password_file` names a file that is read at each connection.
#[derive(Clone)]
pub struct PostgresUrl {
    /// One for each host, with its name.
    pub(super) hosts: Vec<(String, Config)>,
    pub(super) needs_standby: bool,
    pub(super) root_certificates: Option<PathBuf>,
    /// The client's certificate and key.
    pub(super) identity: Option<(PathBuf, PathBuf)>,
    pub(super) password_file: Option<PathBuf>,
    shown: String,
}

fn refusal(cause: &str) -> Refusal {
    Refusal::Setting(cause.into())
}

impl PostgresUrl {
    pub fn password_file(&self) -> Option<&Path> {
        self.password_file.as_deref()
    }
}

impl FromStr for PostgresUrl {
    type Err = Refusal;

    fn from_str(url: &str) -> Result<Self, Refusal> {
        let rest = (url.strip_prefix("postgres://"))
            .or(url.strip_prefix("postgresql://"))
            .ok_or(refusal(
                "each URL must start with postgres://, and a space in one must be written as %20",
            ))?;
        let (login, rest) = rest.rsplit_once('@').ok_or(refusal(
            "it must name a user, as in postgres://USER@HOST/DATABASE",
        ))?;
        if login.contains(['@', '/', '?']) {
            return Err(refusal(
                "write @, / and ? in a name, a password or a parameter as %40, %2F and %3F",
            ));
        }
        let (rest, query) = rest.split_once('?').unwrap_or((rest, ""));
        let (hosts, database) = rest.split_once('/').unwrap_or((rest, ""));
        let mut url = Self {
            hosts: Vec::new(),
            needs_standby: true,
            root_certificates: None,
            identity: None,
            password_file: None,
            shown: format!("postgres://{hosts}/{database}"),
        };
        let (mut tls, mut passed_on) = (None, Vec::new());
        let (mut certificate, mut private_key) = (None, None);
        for parameter in query.split('&').filter(|parameter| !parameter.is_empty()) {
            let (key, value) = parameter.split_once('=').unwrap_or((parameter, ""));
            match (key, &*percent_decode_str(value).decode_utf8_lossy()) {
                ("standby", "synchronous") => url.needs_standby = true,
                ("standby", "none" | "asynchronous") => url.needs_standby = false,
                ("standby", _) => {
                    return Err(refusal("standby must be synchronous, none or asynchronous"));
                }
                ("sslmode", "disable") => tls = Some(false),
                ("sslmode", "require" | "verify-ca" | "verify-full") => tls = Some(true),
                ("sslmode", _) => return Err(refusal("sslmode must be verify-full or disable")),
                ("sslrootcert", "system") => {}
                ("sslrootcert", path) => url.root_certificates = Some(path.into()),
                ("password_file", path) => url.password_file = Some(path.into()),
                ("sslcert", path) => certificate = Some(path.into()),
                ("sslkey", path) => private_key = Some(path.into()),
                ("target_session_attrs", "any" | "read-write" | "primary") => {}
                ("gssencmode", "disable" | "prefer") => {}
                ("target_session_attrs" | "gssencmode", _) => {
                    return Err(refusal(
                        "target_session_attrs must be read-write or primary, and gssencmode must be disable",
                    ));
                }
                ("keepalives_count", _) => passed_on.push(format!("keepalives_retries={value}")),
                _ if format!("postgres://?{parameter}").parse::<Config>().is_ok() => {
                    passed_on.push(parameter.into())
                }
                // What follows a password may be the rest of it.
                _ if query.contains("password=") => {
                    return Err(refusal(
                        "a parameter is wrong or unknown. Write & in a password as %26",
                    ));
                }
                _ => return Err(refusal(&format!("its parameter {key} is wrong or unknown"))),
            }
        }
        if certificate.is_some() != private_key.is_some() {
            return Err(refusal("sslcert and sslkey must come together"));
        }
        url.identity = certificate.zip(private_key);
        for host in hosts.split(',') {
            let single = format!(
                "postgres://{login}@{host}/{database}?{}",
                passed_on.join("&")
            );
            let mut config: Config = single
                .parse()
                .map_err(|_| refusal("a port or a parameter is wrong or unknown"))?;
            let local = match config.get_hosts() {
                [Host::Unix(_)] => true,
                [Host::Tcp(name)] => {
                    name == "localhost" || name.parse().is_ok_and(|ip: IpAddr| ip.is_loopback())
                }
                _ => {
                    return Err(refusal(
                        "it must name its hosts, as in postgres://USER@HOST,HOST/DATABASE",
                    ));
                }
            };
            let local = local
                && config.get_hostaddrs().is_empty()
                && url.root_certificates.is_none()
                && url.identity.is_none();
            config.ssl_mode(if tls.unwrap_or(!local) {
                SslMode::Require
            } else {
                SslMode::Disable
            });
            config.target_session_attrs(TargetSessionAttrs::ReadWrite);
            url.hosts.push((host.to_owned(), config));
        }
        Ok(url)
    }
}

impl fmt::Display for PostgresUrl {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.shown)
    }
}

impl fmt::Debug for PostgresUrl {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Location;

    #[test]
    fn only_local_hosts_go_without_tls_by_default() {
        let modes = |query| {
            let url = format!(
                "postgres://u@127.0.0.1:1,[::1],localhost,%2Frun,10.0.0.1,db.example:2/d{query}"
            );
            let hosts = url.parse::<PostgresUrl>().unwrap().hosts;
            hosts
                .iter()
                .map(|(_, config)| config.get_ssl_mode() == SslMode::Require)
                .collect::<Vec<_>>()
        };
        assert_eq!(modes(""), [false, false, false, false, true, true]);
        assert_eq!(modes("?sslmode=disable"), [false; 6]);
        assert_eq!(modes("?sslmode=require&connect_timeout=3"), [true; 6]);
    }

    #[test]
    fn libpqs_parameters_are_taken_or_named() {
        let parse = |query| format!("postgres://u@localhost/d?{query}").parse::<PostgresUrl>();
        let usual = "sslcert=/c&sslkey=/k&target_session_attrs=primary&keepalives_count=3&gssencmode=disable";
        let url = parse(usual).unwrap();
        assert_eq!(url.identity, Some(("/c".into(), "/k".into())));
        assert_eq!(url.hosts[0].1.get_keepalives_retries(), Some(3));
        assert_eq!(url.hosts[0].1.get_ssl_mode(), SslMode::Require);
        for query in [
            "sslcrl=/l",
            "connect_timeout=soon",
            "sslkey=/k",
            "gssencmode=require",
        ] {
            let name = query.split('=').next().unwrap();
            assert!(parse(query).unwrap_err().to_string().contains(name));
        }
    }

    #[test]
    fn no_piece_of_a_password_is_shown() {
        for odd in [
            "", "@", "/", "?", "&", " ", ",", ":", "%", "#", "=", "@@", "/@", "?a=b@",
        ] {
            let password = format!("SECRET{odd}SECRET");
            for url in [
                format!("postgres://u:{password}@host/d"),
                format!("postgres://u@host/d?password={password}"),
                format!("postgres://host/d?password={password}"),
                format!("postgres://u:{password}@host"),
                format!("host=h password={password}"),
            ] {
                let shown = format!("{:?}", Location::postgres(&url));
                assert!(!shown.contains("SECRET"), "{url} gives {shown}");
            }
        }
    }
}
