//! The options of an `ATTACH`, and the limits that it applies to its instance.

use std::path::Path;

use pailfs_client::Result;
use pailfs_duckdb::{AttachOptions, FILE_SYSTEMS, MemoryBudget, Secret};

use crate::bridge::ffi;

pub(crate) struct Options(pub AttachOptions);

pub(crate) fn find_resource_limits() -> ffi::ResourceLimits {
    let budget = MemoryBudget::find();
    ffi::ResourceLimits {
        memory_bytes: budget.map_or(u64::MAX, |budget| budget.duckdb_bytes),
        thread_count: budget.map_or(u64::MAX, |budget| budget.max_thread_count),
    }
}

pub(crate) fn is_option_name(name: &str) -> bool {
    AttachOptions::NAMES.contains(&name)
}

pub(crate) fn list_file_system_names() -> Vec<String> {
    FILE_SYSTEMS.map(|(name, _)| name.to_owned()).into()
}

pub(crate) fn parse_options(
    path: &str,
    values: Vec<ffi::OptionValue>,
    extension_path: &str,
) -> Result<Box<Options>> {
    let values = values.into_iter().map(|option| (option.name, option.value)).collect();
    let options =
        crate::contain_panic(|| AttachOptions::parse(path, values, Path::new(extension_path)))?;
    Ok(Box::new(Options(options)))
}

impl Options {
    pub fn is_writer(&self) -> bool {
        self.0.is_writer()
    }

    pub fn is_main_database(&self) -> bool {
        self.0.is_main_database
    }

    pub fn apply_secret(
        &mut self,
        name: &str,
        provider: &str,
        values: Vec<ffi::OptionValue>,
    ) -> Result<()> {
        let parameters = values.into_iter().map(|option| (option.name, option.value)).collect();
        Secret { name: name.into(), provider: provider.into(), parameters }
            .apply_to(&mut self.0.command)
    }

    /// Returns an empty string if nothing needs `file_system`.
    pub fn find_input_for(&self, file_system: &str) -> String {
        self.0.find_input_for(file_system).unwrap_or_default()
    }

    pub fn has_fixed_version(&self) -> bool {
        self.0.has_fixed_version()
    }

    pub fn get_cache_directory(&self) -> String {
        self.0.cache_directory.to_string_lossy().into_owned()
    }

    pub fn get_url(&self) -> &str {
        &self.0.command.url
    }
}
