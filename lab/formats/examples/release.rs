//! Releases the newest level: records its definitions, which may then never change, and prints its number. See CONTRIBUTING.md.

use std::fs::File;
use std::io::{self, Write};

use larkfs_formats::{Source, workspace};

fn main() -> io::Result<()> {
    let source = Source::read(&workspace());
    let level = source.newest_level();
    let path = workspace().join(format!("lab/formats/recorded/level-{level}.txt"));
    File::create_new(path)?.write_all(source.record(false).as_bytes())?;
    writeln!(io::stdout(), "{level}")
}
