//! The path and the options of `ATTACH 'pailfs:URL?name=value&...'`.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::path::{Path, PathBuf};
use std::time::Duration;

use pailfs_client::protocol::PROFILE_VARIABLE;
use pailfs_client::{DaemonCommand, DaemonRole, Error, ErrorKind, IfActive, Result};
use pailfs_duration::parse_duration;
use pailfs_url::{Scheme, VolumeUrl};
use percent_encoding::percent_decode_str;

use crate::MemoryBudget;

const DEFAULT_IDLE_TIMEOUT: Duration = Duration::from_secs(15);
const DEFAULT_DORMANCY_TIMEOUT: Duration = Duration::from_secs(60);
/// 100 years. The daemon parses milliseconds only up to 2^64 ns, which is 584 years.
const MAX_DAEMON_DORMANCY_TIMEOUT: Duration = Duration::from_secs(100 * 365 * 24 * 60 * 60);
/// One replica serves requests while another advances.
const MIN_REPLICAS: usize = 2;
const NO_LEASE_ARGUMENT: &str = "--no-lease";
const LOCAL_FILE_SYSTEM: &str = "LocalFileSystem";
/// The names under which `disabled_filesystems` forbids each kind of store.
pub const FILE_SYSTEMS: [(&str, Scheme); 4] = [
    (LOCAL_FILE_SYSTEM, Scheme::File),
    ("S3FileSystem", Scheme::S3),
    ("S3FileSystem", Scheme::Gcs),
    ("AzureBlobStorageFileSystem", Scheme::Azure),
];
/// These reach the machine's programs, files, ports or credentials, as `PAILFS_BINARY` in
/// `environment` and `--log-file` in `mount_options` do.
const LOCAL_OPTIONS: [&str; 5] =
    ["environment", "mount_options", "cache_directory", "socket", "profile"];

/// A validated request to attach a volume.
#[derive(Debug, Clone)]
pub struct AttachOptions {
    /// Finds or starts the daemon.
    pub command: DaemonCommand,
    /// The file name. The default is the volume's only database.
    pub database: Option<String>,
    /// The directory of the daemon's cache, which can start with `~`.
    pub cache_directory: PathBuf,
    /// A transaction fails instead of reading older data.
    pub max_staleness: Duration,
    /// A reader stops advancing after this long without a transaction.
    pub idle_timeout: Duration,
    /// An idle reader closes its replicas after this long without a transaction.
    pub dormancy_timeout: Duration,
    /// Overrides the limit that follows from `memory_limit`.
    pub max_replicas: Option<usize>,
    /// Whether to name the database after its file, and make it every connection's default.
    pub is_main_database: bool,
    /// Whether a writer may fence one of this process, or one that has fenced this process.
    pub is_takeover: bool,
    /// What a writer does if the volume has a live one.
    pub if_active: IfActive,
    /// The first given option of [`LOCAL_OPTIONS`].
    pub(crate) local_option: Option<&'static str>,
}

fn reject_option<T>(message: String) -> Result<T> {
    Err(Error::new(ErrorKind::InvalidArgument, message))
}

fn parse_boolean(name: &str, value: &str) -> Result<bool> {
    match value.trim().to_lowercase().as_str() {
        "true" | "yes" | "on" | "1" => Ok(true),
        "false" | "no" | "off" | "0" => Ok(false),
        _ => reject_option(format!("{name} must be true or false, not '{value}'")),
    }
}

/// Parses a number of seconds, or a duration such as `90s`.
fn parse_seconds_or_duration(name: &str, value: &str) -> Result<Duration> {
    let duration = match value.trim().parse::<f64>() {
        Ok(seconds) if seconds >= 0.0 => {
            Duration::try_from_secs_f64(seconds).ok().or(Some(Duration::MAX))
        }
        _ => parse_duration(value),
    };
    let message = format!("{name} must be at least 0 seconds, such as 2.5 or 90s, not '{value}'");
    duration.map_or_else(|| reject_option(message), Ok)
}

/// Splits `path` into the URL and the query. SQLAlchemy 2.0 passes on the `%3F` of its URL, which
/// therefore also starts the query if an option follows it.
fn split_path(path: &str) -> (&str, &str) {
    let starts_with_option = |(_, query): &(&str, &str)| {
        query.split_once('=').is_some_and(|(name, _)| AttachOptions::NAMES.contains(&name))
    };
    let escaped = path.split_once("%3F").or(path.split_once("%3f")).filter(starts_with_option);
    path.split_once('?').or(escaped).unwrap_or((path, ""))
}

fn parse_query(query: &str) -> Result<Vec<(String, String)>> {
    let parse_parameter = |parameter: &str| {
        // A name without a value is a flag.
        let (name, value) = parameter.split_once('=').unwrap_or((parameter, "true"));
        match percent_decode_str(value).decode_utf8() {
            Ok(value) => Ok((name.trim().to_lowercase(), value.into_owned())),
            Err(error) => reject_option(format!("the value of {name} is not UTF-8: {error}")),
        }
    };
    query.split('&').filter(|parameter| !parameter.is_empty()).map(parse_parameter).collect()
}

/// Fails if an option that selects the role, the fence, the store or the database has two different values.
fn check_repeated_options(options: &[(String, String)]) -> Result<()> {
    let mut first_values = BTreeMap::new();
    for (name, value) in options {
        let value = match name.as_str() {
            "writer" | "takeover" | "lease" | "main_database" => {
                parse_boolean(name, value)?.to_string()
            }
            "if_active" => value.trim().to_lowercase(),
            "database" | "profile" => value.clone(),
            _ => continue,
        };
        let first_value = first_values.entry(name).or_insert_with(|| value.clone());
        if *first_value != value {
            reject_option(format!(
                "{name} is given as '{first_value}' and as '{value}': give one"
            ))?;
        }
    }
    Ok(())
}

fn get_path(environment: &BTreeMap<OsString, OsString>, name: &str) -> Option<PathBuf> {
    environment.get(&OsString::from(name)).filter(|value| !value.is_empty()).map(PathBuf::from)
}

/// Returns the default of `cache_directory` for a process with `environment`.
pub fn find_default_cache_directory(environment: &BTreeMap<OsString, OsString>) -> Option<PathBuf> {
    let home_cache = get_path(environment, "HOME").map(|home| home.join(".cache"));
    get_path(environment, "XDG_CACHE_HOME").or(home_cache).map(|path| path.join("pailfs"))
}

impl AttachOptions {
    /// The names of the query parameters, which are also accepted as options of `ATTACH`.
    pub const NAMES: [&str; 20] = [
        "writer",
        "takeover",
        "if_active",
        "database",
        "snapshot",
        "lease",
        "at",
        "at_version",
        "profile",
        "cache_directory",
        "max_staleness",
        "idle_timeout",
        "dormancy_timeout",
        "max_replicas",
        "mount_options",
        "url",
        "environment",
        "socket",
        "main_database",
        "sharing_key",
    ];

    /// Parses `path`, which follows `pailfs:`, and the `options` of the statement. A list has one
    /// pair for each element. The daemon's binary is looked for beside `extension_path`.
    pub fn parse(
        path: &str,
        options: Vec<(String, String)>,
        extension_path: &Path,
    ) -> Result<Self> {
        // The option `url` is literal text, and so is a path that only repeats it.
        let is_literal = options.iter().any(|(name, url)| name == "url" && url.starts_with(path));
        let (url, query) = if is_literal { (path, "") } else { split_path(path) };
        let mut parsed = Self {
            command: DaemonCommand {
                binary: extension_path.with_file_name("pailfs"),
                url: url.to_owned(),
                role: DaemonRole::Reader,
                sharing_key: None,
                arguments: Vec::new(),
                environment: BTreeMap::new(),
                working_directory: std::env::current_dir().ok(),
                socket: None,
            },
            database: None,
            cache_directory: PathBuf::new(),
            max_staleness: Duration::MAX,
            idle_timeout: DEFAULT_IDLE_TIMEOUT,
            dormancy_timeout: DEFAULT_DORMANCY_TIMEOUT,
            max_replicas: None,
            is_main_database: false,
            is_takeover: false,
            if_active: IfActive::default(),
            local_option: None,
        };
        let (mut cache_directory, mut profile) = (None, None);
        let parameters = parse_query(query)?;
        // It can select the program to run, and paths come from forms and configuration files.
        if parameters.iter().any(|(name, _)| name == "environment") {
            reject_option("environment must be an option of ATTACH, not part of the path".into())?;
        }
        let options = [parameters, options].concat();
        check_repeated_options(&options)?;
        parsed.local_option =
            LOCAL_OPTIONS.into_iter().find(|local| options.iter().any(|(name, _)| name == local));
        for (name, value) in options {
            match name.as_str() {
                "cache_directory" => cache_directory = Some(PathBuf::from(value)),
                "profile" if value.trim().is_empty() => {
                    reject_option("profile must be the name of an AWS profile, not empty".into())?
                }
                "profile" => profile = Some(value),
                _ => parsed.set_option(&name, value)?,
            }
        }
        if parsed.if_active != IfActive::Fence && !parsed.is_writer() {
            reject_option("if_active is an option of the writer, and needs writer=true".into())?;
        }
        if parsed.if_active == IfActive::Wait {
            parsed.command.arguments.push(pailfs_client::protocol::STANDBY_ARGUMENT.into());
        }
        if parsed.is_writer() && parsed.command.arguments.contains(&NO_LEASE_ARGUMENT.into()) {
            reject_option("lease=false is an option of readers, not of writer=true".into())?;
        }
        parsed.complete_command(cache_directory)?;
        parsed
            .command
            .environment
            .extend(profile.map(|name| (PROFILE_VARIABLE.into(), name.trim().into())));
        Ok(parsed)
    }

    fn set_option(&mut self, name: &str, value: String) -> Result<()> {
        match name {
            "writer" if parse_boolean(name, &value)? => self.set_role(DaemonRole::Writer)?,
            "writer" => {}
            "takeover" => self.is_takeover = parse_boolean(name, &value)?,
            "if_active" => self.if_active = value.parse().or_else(reject_option)?,
            "snapshot" => self.set_role(DaemonRole::NamedSnapshot(value))?,
            "at" => self.set_role(DaemonRole::RestorePoint(value))?,
            "at_version" => self.set_role(DaemonRole::Version(value))?,
            "lease" if parse_boolean(name, &value)? => {}
            "lease" => self.command.arguments.push(NO_LEASE_ARGUMENT.into()),
            "database" if matches!(&*value, "" | "." | "..") || value.contains('/') => {
                reject_option(format!("database must be a file name, not '{value}'"))?;
            }
            "database" => self.database = Some(value),
            "max_staleness" => self.max_staleness = parse_seconds_or_duration(name, &value)?,
            "idle_timeout" => self.idle_timeout = parse_seconds_or_duration(name, &value)?,
            "dormancy_timeout" => {
                self.dormancy_timeout = parse_seconds_or_duration(name, &value)?;
                let timeout = self.dormancy_timeout.min(MAX_DAEMON_DORMANCY_TIMEOUT);
                let milliseconds = timeout.as_millis().max(1);
                self.command.arguments.push(format!("--dormancy-timeout={milliseconds}ms").into());
            }
            "max_replicas" => match value.trim().parse() {
                Ok(count @ MIN_REPLICAS..) => self.max_replicas = Some(count),
                _ => {
                    reject_option(format!("{name} must be at least {MIN_REPLICAS}, not '{value}'"))?
                }
            },
            "mount_options"
                if matches!(
                    value.split('=').next(),
                    Some("--writer" | "--snapshot" | "--at" | "--at-version")
                ) =>
            {
                reject_option(format!(
                    "{name} must not contain {value}: it is an option of its own"
                ))?;
            }
            "mount_options" => self.command.arguments.push(value.into()),
            "sharing_key" => self.command.sharing_key = Some(value),
            "socket" => self.command.socket = Some(value),
            "url" => self.command.url = value,
            "environment" => {
                let (variable, content) = value.split_once('=').unwrap_or((&value, ""));
                self.command.environment.insert(variable.into(), content.into());
            }
            "main_database" => self.is_main_database = parse_boolean(name, &value)?,
            _ => reject_option(format!(
                "unknown option '{name}'; the options are {}",
                Self::NAMES.join(", ")
            ))?,
        }
        Ok(())
    }

    fn set_role(&mut self, role: DaemonRole) -> Result<()> {
        if self.command.role != DaemonRole::Reader && self.command.role != role {
            return reject_option(
                "give either writer=true or one version (snapshot, at or at_version), not both"
                    .into(),
            );
        }
        self.command.role = role;
        Ok(())
    }

    /// Fixes everything that depends on this process now, so that a restarted daemon is the same.
    fn complete_command(&mut self, cache_directory: Option<PathBuf>) -> Result<()> {
        let command = &mut self.command;
        // One spelling lets readers share a daemon. A URL with credentials must not reach the daemon's
        // command line, which all users can read.
        let url = command.url.parse::<VolumeUrl>();
        command.url = url.or_else(|error| reject_option(error.to_string()))?.to_string();
        if command.environment.is_empty() {
            command.environment = std::env::vars_os().collect();
        }
        if let Some(budget) = MemoryBudget::find() {
            // A later argument overrides this one.
            command.arguments.insert(0, format!("--memory-limit={}", budget.daemon_bytes).into());
        }
        // Without an extension path, `binary` is a bare name, and not a file of the working directory.
        let beside_extension = Some(command.binary.clone())
            .filter(|binary| binary.components().count() > 1 && binary.is_file());
        command.binary = get_path(&command.environment, "PAILFS_BINARY")
            .or(beside_extension)
            .unwrap_or_else(pailfs_client::get_default_binary);
        let default_directory = find_default_cache_directory(&command.environment);
        if let Some(mut directory) = cache_directory.or(default_directory) {
            // The daemon expands a leading `~`.
            if !directory.starts_with("~") {
                directory = std::path::absolute(&directory).or_else(|error| {
                    reject_option(format!("cache_directory {directory:?}: {error}"))
                })?;
            }
            let directory: PathBuf = directory.components().collect();
            command.arguments.splice(..0, ["--cache-dir".into(), directory.clone().into()]);
            self.cache_directory = directory;
        }
        Ok(())
    }

    /// Describes the URL or the option that needs `file_system`, which is one of [`FILE_SYSTEMS`].
    pub fn find_input_for(&self, file_system: &str) -> Option<String> {
        let scheme = self.command.url.parse::<VolumeUrl>().ok()?.scheme;
        if FILE_SYSTEMS.contains(&(file_system, scheme)) {
            return Some(format!("the URL {}", self.command.url));
        }
        let option = self.local_option.filter(|_| file_system == LOCAL_FILE_SYSTEM)?;
        Some(format!("the option {option}"))
    }

    /// Whether the attachment reads a named snapshot or a restore point.
    pub fn has_fixed_version(&self) -> bool {
        !matches!(self.command.role, DaemonRole::Reader | DaemonRole::Writer)
    }

    /// Whether the attachment is the volume's writer.
    pub fn is_writer(&self) -> bool {
        self.command.role == DaemonRole::Writer
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse(path: &str) -> Result<AttachOptions> {
        AttachOptions::parse(path, Vec::new(), Path::new("/absent/pailfs.duckdb_extension"))
    }

    #[test]
    fn parses_query_parameters_as_users_type_them() {
        let options =
            parse(" S3://b/v/?Writer=True&cache_directory=/a%26b+c/&max_staleness=2s").unwrap();
        assert!(options.is_writer());
        assert_eq!(options.command.url, "s3://b/v");
        assert_eq!(options.command.arguments[..2], ["--cache-dir", "/a&b+c"]);
        assert_eq!(options.max_staleness, Duration::from_secs(2));
        assert!(!parse("s3://b/v").unwrap().is_writer());
    }

    #[test]
    fn an_escaped_question_mark_starts_the_query_only_before_an_option() {
        let options = parse("s3://b/v%3Fwriter=true&database=a").unwrap();
        assert!(options.is_writer());
        assert_eq!(options.command.url, "s3://b/v");
        assert_eq!(parse("s3://b/v%3Fyear=1").unwrap().command.url, "s3://b/v%3Fyear=1");
    }

    #[test]
    fn names_the_invalid_parameter() {
        for (query, expected) in [
            ("write=true", "unknown option 'write'"),
            ("writer=maybe", "writer must be true or false"),
            ("writer=true&snapshot=s", "not both"),
            ("writer&writer=no", "writer is given as 'true' and as 'false'"),
            ("snapshot=s&at=20m", "not both"),
            ("at_version=7&at=20m", "not both"),
            ("lease=false&writer=true", "lease=false is an option of readers"),
            ("max_staleness=-1", "max_staleness must be at least 0"),
            ("max_staleness=nan", "max_staleness must be at least 0"),
            ("writer=true&if_active=standby", "if_active must be fence, wait or error"),
            ("if_active=wait", "needs writer=true"),
            ("database=a/b", "database must be a file name"),
            ("mount_options=--writer", "must not contain --writer"),
        ] {
            let message = parse(&format!("s3://b/v?{query}")).unwrap_err().message;
            assert!(message.contains(expected), "{message}");
        }
        let error = parse("s3://key:secret@b/v").unwrap_err();
        assert_eq!(error.kind, ErrorKind::InvalidArgument);
        assert!(!error.message.contains("secret"));
    }
}
