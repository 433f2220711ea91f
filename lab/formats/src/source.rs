//! All the definitions in the source, and which of them are stored.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};

use quote::ToTokens;
use syn::Item;
use walkdir::WalkDir;

use crate::definition::Definition;
use crate::print::{print, words};

/// The code that writes disk records. Every encoded type that it names is taken for one, with all that those contain.
const DISK_WRITERS: [&str; 5] = [
    "protocol/council/src/boot/identity.rs",
    "protocol/council/src/ledger",
    "protocol/replica/src/storage",
    KEYS,
    "protocol/store/src/format.rs",
];
/// So is any file that names this.
const DISK_WRITING_MODULE: &str = "sealed_file";
const KEYS: &str = "protocol/shard/src/keys";

pub struct Source {
    workspace: PathBuf,
    files: Vec<File>,
}

struct File {
    /// From the workspace.
    path: String,
    /// Apart from modules, which leaves out the tests.
    items: Vec<Item>,
    /// All the words in those.
    names: BTreeSet<String>,
    /// Each imported name, with its crate if that is another of ours.
    imports: BTreeMap<String, Option<String>>,
    definitions: Vec<Definition>,
}

type Found<'a> = (&'a File, &'a Definition);

impl File {
    fn parse(path: String, text: &str) -> File {
        let all = syn::parse_file(text).unwrap_or_else(|error| panic!("{path}: {error}")).items;
        let (mut items, mut imports) = (Vec::new(), BTreeMap::new());
        for item in all {
            match item {
                Item::Mod(_) => {}
                Item::Use(_) => {
                    let names = words(item.to_token_stream());
                    let from = names.iter().find_map(|name| name.strip_prefix("larkfs_"));
                    imports.extend(names.iter().map(|name| (name.clone(), from.map(String::from))));
                }
                item => items.push(item),
            }
        }
        let names = items.iter().flat_map(|item| words(item.to_token_stream())).collect();
        File { path, names, definitions: Definition::all_in(&items), items, imports }
    }

    fn owner(&self) -> &str {
        self.path.split('/').nth(1).unwrap_or_default()
    }
}

impl Source {
    pub fn read(workspace: &Path) -> Source {
        let source = Source { workspace: workspace.into(), files: Vec::new() };
        let entries = source.directories().flat_map(|directory| WalkDir::new(directory).sort_by_file_name());
        let files = entries.filter_map(|entry| {
            let path = entry.expect("the source can be listed").into_path();
            let name = path.strip_prefix(workspace).ok()?.to_str()?.to_owned();
            (name.ends_with(".rs") && !name.ends_with("/tests.rs")).then_some(())?;
            Some(File::parse(name, &fs::read_to_string(&path).expect("the source can be read")))
        });
        Source { files: files.collect(), ..source }
    }

    /// Where the types that nodes store or exchange are defined. The converter's are those of older disks.
    pub fn directories(&self) -> impl Iterator<Item = PathBuf> + use<> {
        let crates = fs::read_dir(self.workspace.join("protocol")).expect("the source can be listed");
        let crates = BTreeSet::from_iter(crates.flatten().map(|entry| entry.path()));
        let crates = crates.into_iter().filter(|it| !it.ends_with("upgrade"));
        crates.chain([self.workspace.join("machine/net")]).map(|it| it.join("src")).filter(|it| it.is_dir())
    }

    /// `Level::NEWEST`. It is read as text, so that a build script need not compile that crate a second time.
    pub fn newest_level(&self) -> u8 {
        let items = self.files.iter().filter(|file| file.owner() == "base").flat_map(|file| &file.items);
        let mut texts = items.map(|item| print(item.to_token_stream(), 2));
        let level =
            texts.find_map(|it| it.split_once("NEWEST:Level=Level(")?.1.split(')').next()?.parse().ok());
        level.expect("the base crate names the newest level")
    }

    /// Each released level, with what [`Source::record`] gave for it then.
    pub fn released(&self) -> impl Iterator<Item = (u8, String)> {
        let path = |level| self.workspace.join(format!("lab/formats/recorded/level-{level}.txt"));
        (1..=self.newest_level())
            .filter_map(move |level| Some((level, fs::read_to_string(path(level)).ok()?)))
    }

    /// Of what is stored, and of what is sent. They are zero if, and only if, the newest level is released.
    pub fn fingerprints(&self) -> (u32, u32) {
        let newest = self.newest_level();
        if self.released().any(|(level, _)| level == newest) {
            return (0, 0);
        }
        let keys = self.files.iter().filter(|file| file.path.starts_with(KEYS)).flat_map(|file| &file.items);
        let keys = String::from_iter(keys.map(|item| print(item.to_token_stream(), 2)));
        (hash(&(self.record(true) + &keys)), hash(&(self.record(false) + &keys)))
    }

    /// Records count as sent too, because replication sends them.
    pub fn record(&self, is_stored_only: bool) -> String {
        let roots = match is_stored_only {
            true => self.stored_roots(),
            false => self.definitions().filter(|(_, it)| it.is_encoded).collect(),
        };
        let (mut pending, mut texts) = (roots, BTreeSet::new());
        while let Some((file, definition)) = pending.pop() {
            if texts.insert(format!("{}: {}\n", file.owner(), definition.text_at(u8::MAX))) {
                pending.extend(definition.mentions.iter().flat_map(|name| self.resolve(file, name)));
            }
        }
        Vec::from_iter(texts).join("\n")
    }

    /// The definitions in a level's `record` whose values the source could not read as they were meant.
    pub fn changed<'a>(&self, level: u8, record: &'a str) -> Vec<&'a str> {
        let present = self.texts_at(level);
        let is_kept = |was: &str| {
            let extended =
                was.strip_suffix("\n}").filter(|_| was.contains("enum ")).map(|it| format!("{it},\n"));
            present.iter().any(|is| is == was || extended.as_ref().is_some_and(|start| is.starts_with(start)))
        };
        record.trim_end().split("\n\n").filter(|was| !is_kept(was)).collect()
    }

    /// At level 4, `FooV4` stands for `Foo` if that is gone or has been reshaped since.
    fn texts_at(&self, level: u8) -> Vec<String> {
        fn id<'a>(&(file, definition): &Found<'a>) -> (&'a str, &'a str) {
            (file.owner(), &definition.name)
        }
        let reshaped =
            self.definitions().filter(|(_, it)| it.reshaped_since().is_some_and(|since| since > level));
        let reshaped = BTreeSet::from_iter(reshaped.map(|found| id(&found)));
        let kept = Vec::from_iter(self.definitions().filter(|found| !reshaped.contains(&id(found))));
        let ids = BTreeSet::from_iter(kept.iter().map(id));
        let renamings = Vec::from_iter(ids.iter().filter_map(|&(owner, name)| {
            let (former, last_level) = name.rsplit_once('V')?;
            (last_level.parse::<u8>().ok()? >= level && !ids.contains(&(owner, former)))
                .then_some((name, former))
        }));
        let texts = kept.iter().map(|(file, it)| format!("{}: {}", file.owner(), it.text_at(level)));
        texts
            .map(|text| renamings.iter().fold(text, |text, (name, former)| text.replace(name, former)))
            .collect()
    }

    fn definitions(&self) -> impl Iterator<Item = Found<'_>> {
        self.files.iter().flat_map(|file| file.definitions.iter().map(move |it| (file, it)))
    }

    fn stored_roots(&self) -> Vec<Found<'_>> {
        let mut roots = Vec::new();
        for file in &self.files {
            let names = &file.names;
            if names.contains(DISK_WRITING_MODULE) || DISK_WRITERS.iter().any(|it| file.path.starts_with(it))
            {
                let named = names.iter().flat_map(|name| self.resolve(file, name));
                roots.extend(named.filter(|(_, it)| it.is_encoded || file.path.starts_with(KEYS)));
            }
        }
        roots
    }

    /// What `name` may mean in `file`. This may give too many, but never too few.
    fn resolve(&self, file: &File, name: &str) -> Vec<Found<'_>> {
        let import = file.imports.get(name);
        let owner = import.and_then(Option::as_deref).unwrap_or(file.owner());
        let nearness = |other: &File| (other.path == file.path, other.owner() == owner);
        // An import may have been passed on from any crate.
        let is_in_reach = |other: &File| {
            import.is_some()
                || other.owner() == owner
                || file.names.contains(&format!("larkfs_{}", other.owner()))
        };
        let mut found =
            Vec::from_iter(self.definitions().filter(|(other, it)| it.name == name && is_in_reach(other)));
        let nearest = found.iter().map(|(other, _)| nearness(other)).max();
        found.retain(|(other, _)| Some(nearness(other)) == nearest);
        found
    }
}

/// FNV-1a, cut to 24 bits and never zero. The standard library's hash may change with the compiler.
fn hash(text: &str) -> u32 {
    let hash =
        text.bytes().fold(0x811c_9dc5u32, |hash, byte| (hash ^ u32::from(byte)).wrapping_mul(0x0100_0193));
    hash % 0xff_ffff + 1
}

#[cfg(test)]
mod tests {
    use super::*;

    const OLD: &str = "@struct A { x: u64, y: u64, b: B } @enum B { One, Two(u8) }";

    fn source(text: &str) -> Source {
        let file = File::parse(format!("{KEYS}.rs"), &text.replace('@', "#[derive(Deserialize)]"));
        Source { workspace: PathBuf::new(), files: vec![file] }
    }

    #[test]
    fn only_changes_that_keep_old_values_readable_are_allowed() {
        let record = source(OLD).record(true);
        let reshaped = r#"#[serde(remote = "Self")] @struct A(String); @struct AV4"#;
        for (was, is, is_allowed) in [
            ("Two(u8)", "Two(u8), Three", true),
            ("One", r#"One { #[serde(with = "Since::<6>")] z: u8 }"#, true),
            ("y: u64", r#"y: u64, #[serde(with = "Since::<6>")] z: Map<u8, u8>"#, true),
            ("y: u64", r#"#[serde(rename = "y")] z: u64, #[serde(skip)] w: u8"#, true),
            ("@struct A", &format!("reshaped!(A, since 6, was AV4); {reshaped}"), true),
            ("@struct A", reshaped, false),
            ("y: u64", r#"y: u64, #[serde(with = "Since::<4>")] z: u8"#, false),
            ("b: B", "b: B, z: u8", false),
            ("x: u64, y: u64", "y: u64, x: u64", false),
            ("One,", "One, Three,", false),
            (", Two(u8)", "", false),
        ] {
            assert_eq!(source(&OLD.replace(was, is)).changed(4, &record).is_empty(), is_allowed, "{is}");
        }
    }
}
