//! `--config FILE`: a node's options as `name = value` lines. The environment overrides the file,
//! and flags override both.

use std::ffi::OsString;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use clap::parser::ValueSource;
use clap::{Arg, ArgMatches, Command};

/// The command line, with a flag added for each line of the file that nothing overrides.
pub fn arguments(command: Command) -> Result<Vec<OsString>> {
    let mut arguments: Vec<OsString> = std::env::args_os().collect();
    // Errors are for the second parse to report, once the file has supplied what it can.
    let given = command.clone().ignore_errors(true).try_get_matches_from(&arguments);
    if let Ok(given) = &given
        && let Some((name, given)) = given.subcommand()
        && let Some(invoked) = command.find_subcommand(name)
        && option(invoked, "config").is_some()
        && let Some(path) = given.get_one::<PathBuf>("config")
    {
        let flags = flags(path, invoked, given);
        arguments.extend(flags.with_context(|| format!("cannot use {}", path.display()))?);
    }
    Ok(arguments)
}

fn option<'a>(command: &'a Command, name: &str) -> Option<&'a Arg> {
    command.get_arguments().find(|option| option.get_long() == Some(name))
}

/// The file holds options of `node`. Another command takes only those that it shares with `node`.
fn flags(path: &Path, invoked: &Command, given: &ArgMatches) -> Result<Vec<OsString>> {
    let is_given =
        |id: &str| given.value_source(id).is_some_and(|source| source != ValueSource::DefaultValue);
    let mut flags = Vec::new();
    for (number, line) in (1..).zip(std::fs::read_to_string(path)?.lines().map(str::trim)) {
        if line.is_empty() || line.starts_with('#') {
            continue;
        }
        let (name, value) =
            line.split_once('=').with_context(|| format!("line {number} is not `name = value`"))?;
        let (name, value) = (name.trim(), value.trim());
        let Some(option) = option(invoked, name) else {
            // Such a command is not stopped by a misspelt name, which the node will report.
            ensure!(
                invoked.get_name() != "node",
                "line {number}: there is no option `{name}`; see `larkfs node --help`"
            );
            continue;
        };
        let is_overridden = match option.get_id().as_str() {
            "new" | "join" => is_given("new") || is_given("join"),
            id => is_given(id),
        };
        match (option.get_action().takes_values(), value) {
            _ if is_overridden => {}
            (true, _) => flags.push(format!("--{name}={value}").into()),
            (false, "true") => flags.push(format!("--{name}").into()),
            (false, "false") => {}
            (false, _) => bail!("line {number}: `{name}` is either true or false"),
        }
    }
    Ok(flags)
}
