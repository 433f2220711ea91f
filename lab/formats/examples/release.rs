//! Releases the newest level: records its definitions, which may then never change. See CONTRIBUTING.md.

use std::fs::File;
use std::io::{self, Write};

use larkfs_formats::{Source, workspace};

fn main() -> io::Result<()> {
    let source = Source::read(&workspace());
    let path = workspace().join(format!("lab/formats/recorded/level-{}.txt", source.newest_level()));
    File::create_new(path)?.write_all(source.record(false).as_bytes())
}
