//! Where a process reloads its keys from. A daemon reloads only its own source, so processes with
//! equal keys from different sources must not share one.

use std::collections::BTreeMap;
use std::env;
use std::ffi::OsString;
use std::iter::successors;
use std::path::{Path, PathBuf, absolute};

use super::settings::Settings;
use crate::connection::{RESOLVER_FILES, identify_directory, identify_file};

/// These differ between the processes of one job, and select no principal.
const PER_PROCESS_VARIABLES: [&str; 7] = [
    "_",
    "SHLVL",
    "OLDPWD",
    "INVOCATION_ID",
    "JOURNAL_STREAM",
    "SYSTEMD_EXEC_PID",
    "AWS_ROLE_SESSION_NAME",
];
/// A profile with `credential_source = Environment` assumes its role with these.
const KEY_VARIABLES: [&str; 3] =
    ["AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "AWS_SESSION_TOKEN"];
/// The variable that names each file of a provider, and the file's default path.
const PROVIDER_FILES: [(&str, Option<&str>); 4] = [
    ("AWS_CONFIG_FILE", Some("~/.aws/config")),
    ("AWS_SHARED_CREDENTIALS_FILE", Some("~/.aws/credentials")),
    ("AWS_WEB_IDENTITY_TOKEN_FILE", None),
    ("AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE", None),
];
const LOGIN_CACHES: [&str; 2] = ["~/.aws/sso", "~/.aws/login"];
pub(super) const CA_BUNDLE_VARIABLES: [&str; 2] = ["AWS_CA_BUNDLE", "AWS_CA_BUNDLE_S3"];

/// Returns the files that can select the store of a process whose keys are in its variables.
pub fn list_configuration_files() -> Vec<PathBuf> {
    let paths = PROVIDER_FILES.into_iter().chain(CA_BUNDLE_VARIABLES.map(|name| (name, None)));
    paths.filter_map(find_file_path).chain(RESOLVER_FILES.map(PathBuf::from)).collect()
}

/// Returns the absolute path in `variable`, or else `default_path`.
fn find_file_path((variable, default_path): (&str, Option<&str>)) -> Option<PathBuf> {
    resolve_path(Path::new(&env::var_os(variable).or(default_path.map(Into::into))?))
}

fn resolve_path(path: &Path) -> Option<PathBuf> {
    match path.strip_prefix("~") {
        Ok(relative_path) => Some(env::home_dir()?.join(relative_path)),
        Err(_) => absolute(path).ok(),
    }
}

/// Returns the profile and the files that the providers read. It has no secret.
pub(super) fn describe_provider_files(settings: &Settings) -> String {
    let files = PROVIDER_FILES.map(|file| identify_file(&find_file_path(file)?));
    let logins = LOGIN_CACHES.map(|path| identify_file(&resolve_path(Path::new(path))?));
    format!("{:?}", (settings.profiles.selected_profile(), files, logins))
}

/// Returns the part of the process's state on which the providers' keys can depend. It has secrets.
pub(super) fn describe_provider_inputs(settings: &Settings) -> String {
    if !has_credential_process(settings) {
        return format!("{:?}", KEY_VARIABLES.map(env::var_os));
    }
    let is_input = |name: &OsString| PER_PROCESS_VARIABLES.iter().all(|other| name != other);
    let variables: BTreeMap<_, _> = env::vars_os().filter(|(name, _)| is_input(name)).collect();
    format!("{:?}", (variables, [".", "/"].map(|path| identify_directory(Path::new(path)))))
}

fn has_credential_process(Settings { profiles, .. }: &Settings) -> bool {
    let selected = profiles.get_profile(profiles.selected_profile());
    successors(selected, |profile| profiles.get_profile(profile.get("source_profile")?))
        // A profile can be its own source.
        .take(profiles.profiles().count())
        .any(|profile| profile.get("credential_process").is_some())
}
