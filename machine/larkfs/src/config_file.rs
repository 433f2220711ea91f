//! `--config FILE`: a node's options as `name = value` lines. The environment overrides the file,
//! and flags override both.

use std::any::TypeId;
use std::error::Error;
use std::ffi::OsString;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use clap::error::ErrorKind;
use clap::parser::ValueSource;
use clap::{Arg, ArgMatches, Command, Parser};

use crate::options::ONE_DISK;

const PACKAGED_FILE: &str = "/etc/larkfs/larkfs.conf";
const OTHER_QUOTES: [char; 9] = ['“', '”', '„', '‘', '’', '‚', '«', '»', '`'];

/// What the command line would refuse too. It gives the same status, on which the service is not started again.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
struct Misuse(String);

/// Exits if the arguments are wrong.
pub fn parse<T: Parser>() -> Result<T> {
    let arguments = arguments(T::command())?;
    Ok(T::from_arg_matches(&T::command().get_matches_from(arguments)).unwrap_or_else(|error| error.exit()))
}

fn count(arguments: &[OsString], flag: &str) -> usize {
    let names = arguments.iter().filter_map(|word| word.as_encoded_bytes().split(|&it| it == b'=').next());
    names.filter(|&name| name == flag.as_bytes()).count()
}

/// The command line, with a flag added for each line of the file that nothing overrides.
fn arguments(command: Command) -> Result<Vec<OsString>> {
    let mut arguments: Vec<OsString> = std::env::args_os().collect();
    // Errors are for the second parse to report, once the file has supplied what it can.
    let given = command.clone().ignore_errors(true).try_get_matches_from(&arguments);
    if let Ok(given) = &given
        && let Some((name, given)) = given.subcommand()
        && let Some(invoked) = command.find_subcommand(name)
        && option(invoked, "config").is_some()
        && let Some(path) = given.get_one::<PathBuf>("config").cloned().or_else(|| default_file(name, given))
    {
        arguments.extend((!given.contains_id("config")).then(|| format!("--config={PACKAGED_FILE}").into()));
        match flags(&path, invoked, given).with_context(|| format!("cannot use {}", path.display())) {
            Err(error) if error.is::<Misuse>() => {
                clap::Error::raw(ErrorKind::ValueValidation, format!("{error:#}\n")).exit()
            }
            flags => arguments.extend(flags?),
        }
    }
    if count(&arguments, "--data") > 1 {
        clap::Error::raw(ErrorKind::ArgumentConflict, format!("`data` is given twice, but {ONE_DISK}\n"))
            .exit();
    }
    Ok(arguments)
}

/// `larkfs doctor` by itself examines the node of the package.
fn default_file(command: &str, given: &ArgMatches) -> Option<PathBuf> {
    (command == "doctor" && !given.contains_id("data")).then(|| PACKAGED_FILE.into())
}

fn option<'a>(command: &'a Command, name: &str) -> Option<&'a Arg> {
    command.get_arguments().find(|option| option.get_long() == Some(name))
}

/// The file holds options of `node`. Another command takes only those that it shares with `node`.
fn flags(path: &Path, invoked: &Command, given: &ArgMatches) -> Result<Vec<OsString>> {
    let bytes = std::fs::read(path)?;
    let (text, ..) = encoding_rs::UTF_8.decode(&bytes);
    let mut flags = Vec::new();
    for (number, line) in (1..).zip(text.lines().flat_map(|line| line.split('\r')).map(str::trim)) {
        if !line.is_empty() && !line.starts_with(['#', ';']) {
            ensure!(!line.contains(char::REPLACEMENT_CHARACTER), "line {number} is not UTF-8");
            add_flag(&mut flags, line, invoked, given).with_context(|| format!("line {number}"))?;
        }
    }
    Ok(flags)
}

fn add_flag(flags: &mut Vec<OsString>, line: &str, invoked: &Command, given: &ArgMatches) -> Result<()> {
    let is_given =
        |id: &str| given.value_source(id).is_some_and(|source| source != ValueSource::DefaultValue);
    let (spelt, rest) = line.split_once('=').context("it is not `name = value`")?;
    let name = spelt.trim().to_lowercase().replace('_', "-");
    let Some(option) = option(invoked, &name) else {
        // Such a command is not stopped by a misspelt name, which the node will report.
        ensure!(
            !matches!(invoked.get_name(), "node" | "doctor"),
            "there is no option `{}`; see `larkfs node --help`",
            spelt.trim()
        );
        return Ok(());
    };
    // In doubt a node joins, since `new` alone could found a second cluster.
    let is_overridden = match option.get_id().as_str() {
        "new" => is_given("new") || is_given("join"),
        id => is_given(id),
    };
    let (value, switch) = (value(rest)?, OsString::from(format!("--{name}")));
    match &*value.to_lowercase() {
        _ if value.is_empty() => {}
        _ if name == "config" => bail!("one file cannot include another: copy its lines into this one"),
        _ if is_overridden => {}
        _ if is_path(option) && value.starts_with(['=', '>', '~', '$']) => {
            bail!("`{value}` would be a relative path: write the whole path, or else put `./` before it")
        }
        _ if has_variable(value) && !rest.trim().starts_with('\'') => {
            bail!(
                "variables are not expanded: write out `{value}`, or put it in single quotes to have it as it is"
            )
        }
        _ if option.get_action().takes_values() => add_value(flags, option, &name, value)?,
        "true" | "yes" | "on" | "1" => flags.extend((!flags.contains(&switch)).then_some(switch)),
        "false" | "no" | "off" | "0" => flags.retain(|flag| *flag != switch),
        _ => bail!("`{name}` is either true or false"),
    }
    Ok(())
}

/// The command line's own check would name a flag, and no line.
fn add_value(flags: &mut Vec<OsString>, option: &Arg, name: &str, value: &str) -> Result<(), Misuse> {
    let (flag, is_list) = (format!("--{name}"), option.get_value_delimiter().is_some());
    if !is_list && count(flags, &flag) > 0 {
        let advice = if name == "data" { format!("but {ONE_DISK}") } else { "so remove one".into() };
        return Err(Misuse(format!("`{name}` is given twice, {advice}")));
    }
    let items = value.split(|it: char| is_list && (it == ',' || it.is_whitespace()));
    for item in items.filter(|item| !item.is_empty()) {
        let check =
            Command::new("check").arg(Arg::new("value").value_parser(option.get_value_parser().clone()));
        if let Err(error) = check.try_get_matches_from(["check", "--", item]) {
            let why = error.source().map_or_else(|| error.kind().to_string(), ToString::to_string);
            return Err(Misuse(format!("`{name}` cannot be `{item}`: {why}")));
        }
        flags.push(format!("{flag}={item}").into());
    }
    Ok(())
}

/// As a shell writes one. Kept as typed, it would give a whole fleet one name or one zone.
fn has_variable(value: &str) -> bool {
    value
        .split('$')
        .skip(1)
        .any(|after| after.starts_with(|it: char| it.is_ascii_alphabetic() || "_{(".contains(it)))
}

fn is_path(option: &Arg) -> bool {
    option.get_value_parser().type_id() == TypeId::of::<PathBuf>()
}

/// What follows the `=`, without its quotes or its comment. Taken as part of a path, either would name an empty directory.
fn value(text: &str) -> Result<&str> {
    if let Some(quote) = text.trim().chars().next().filter(|first| ['"', '\''].contains(first)) {
        let (value, rest) = text.trim()[1..].split_once(quote).context("its quote is not closed")?;
        ensure!(
            rest.is_empty() || rest.trim().starts_with(['#', ';']),
            "`{}` follows the closing quote",
            rest.trim()
        );
        return Ok(value);
    }
    let mut marks = text.match_indices('#').map(|(at, _)| (&text[..at], &text[at + 1..]));
    let (value, comment) =
        marks.find(|(before, _)| before.ends_with(char::is_whitespace)).unwrap_or((text, ""));
    ensure!(
        comment.is_empty() || comment.starts_with(char::is_whitespace),
        "`#{comment}` may be a comment or a part of the value: put a space after the `#`, or the value in quotes"
    );
    unquoted(value.trim())
}

/// Refuses a value with the comment or the quotes of another syntax, since these may as well be a part of it.
fn unquoted(value: &str) -> Result<&str> {
    ensure!(!value.starts_with(OTHER_QUOTES), "only straight quotes, \" or ', go round a value: retype them");
    let is_comment = |word: &&str| word.starts_with(';') || word.ends_with(';');
    let later_words = || value.split_whitespace().skip(1);
    let mark = (value.split_whitespace().find(is_comment))
        .or_else(|| later_words().find(|word| word.starts_with("//")))
        .or_else(|| value.split_whitespace().rev().skip(1).find(|word| word.ends_with('#')));
    match mark {
        Some(mark) => bail!("`{mark}` may begin a comment: write that as ` # `, or put the value in quotes"),
        None => Ok(value),
    }
}

#[cfg(test)]
mod tests {
    use clap::Args;

    use super::*;
    use crate::options::NodeOptions;

    fn read(contents: &[u8]) -> Result<Vec<OsString>> {
        let (file, node) = (tempfile::NamedTempFile::new()?, NodeOptions::augment_args(Command::new("node")));
        std::fs::write(&file, contents)?;
        flags(file.path(), &node, &node.clone().ignore_errors(true).get_matches_from(["node"]))
    }

    #[test]
    fn a_file_means_the_same_however_it_was_typed_and_saved() {
        let utf16 = "\u{feff}zone = étage#2\r\nnew = true\r\n".encode_utf16().flat_map(u16::to_le_bytes);
        let typed = [
            "# options\rzone = étage#2\rnew = true",
            "\u{feff}zone=étage#2\r\nnew=true\r\n",
            "; upstairs\nZone = \"étage#2\"  # west\nNEW = Yes\t# for now\nkey_file =\n",
            "zone = étage#2 # west\nnew = 'true'\ncache = # the default\n",
        ];
        for contents in typed.map(Vec::from).into_iter().chain([utf16.collect()]) {
            assert_eq!(read(&contents).unwrap(), ["--zone=étage#2", "--new"]);
        }
        assert_eq!(read(b"# \xe9tage\nname = 'ws # 2'").unwrap(), ["--name=ws # 2"]);
    }

    #[test]
    fn a_later_line_turns_a_switch_off() {
        assert_eq!(read(b"new = true\nzone = a\nnew = false").unwrap(), ["--zone=a"]);
    }

    #[test]
    fn seeds_may_be_parted_by_commas_or_spaces() {
        for line in ["join = a:1,b:1", "join = a:1, b:1,", "join = a:1 b:1", "join = a:1\njoin = b:1"] {
            assert_eq!(read(line.as_bytes()).unwrap(), ["--join=a:1", "--join=b:1"]);
        }
    }

    #[test]
    fn a_dollar_sign_stands_for_itself_only_where_no_variable_can_be_meant() {
        assert_eq!(read(b"zone = '$SITE'\nname = ws$").unwrap(), ["--zone=$SITE", "--name=ws$"]);
    }

    #[test]
    fn a_refusal_names_the_line_and_the_cause() {
        let refusals = [
            ("config = /etc/site.conf", "cannot include"),
            ("name = $HOSTNAME", "not expanded"),
            ("name = \"ws-$(hostname)\"", "not expanded"),
            ("data = /disks/${SITE}/data", "not expanded"),
            ("capacity = 8000Mb", "bits"),
            ("background-rate = 100mb", "bits"),
            ("listen = 127.0.0.1", "port"),
            ("join = a:1 b", "`b`"),
            ("role = --help", "store or cache"),
            ("zone = b", "given twice"),
        ];
        for (line, cause) in refusals {
            let error = format!("{:#}", read(format!("zone = a\n{line}").as_bytes()).unwrap_err());
            assert!(error.starts_with("line 2") && error.contains(cause), "{error}");
        }
    }

    #[test]
    fn a_line_that_could_be_misread_is_named() {
        let typed = [
            "/disk #2",
            "\"/disk",
            "'/disk' 2",
            "“/disk”",
            "/disk ; big",
            "/disk;",
            "/disk# big",
            "/disk // big",
            "= /disk",
            "> /disk",
            "~/disk",
            "'~/disk'",
            "$HOME/disk",
        ];
        let lines = typed.map(|value| format!("data = {value}").into_bytes());
        for line in lines.iter().map(Vec::as_slice).chain([&b"data = /\xe9tage"[..]]) {
            let error = read(&[b"new = true\n", line].concat()).unwrap_err();
            assert!(error.to_string().starts_with("line 2"), "{error:#}");
        }
    }
}
