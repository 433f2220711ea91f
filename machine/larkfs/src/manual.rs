//! Manual pages and shell completions, made from the same definitions as `--help`, for packages.

use std::path::Path;

use anyhow::Result;
use clap::Command;
use clap_complete::Shell;

pub fn write_all(mut command: Command, dir: &Path) -> Result<()> {
    for shell in [Shell::Bash, Shell::Zsh, Shell::Fish] {
        clap_complete::generate_to(shell, &mut command, "larkfs", dir)?;
    }
    Ok(clap_mangen::generate_to(command, dir)?)
}
