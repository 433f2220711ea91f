//! Which paths of a generation are out of date, and where the last generation has the files that belong there.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsString;
use std::path::{Path, PathBuf};

use larkfs_base::Ino;
use larkfs_history::{Change, ChangeKind};
use larkfs_meta::Kind;
use serde::{Deserialize, Serialize};

use super::destination::Generation;

/// JSON has no form for a path that is not Unicode, but has one for such a string.
#[derive(Default, Clone, Serialize, Deserialize)]
pub struct Stale {
    /// Together with all that is below them.
    whole: BTreeSet<OsString>,
    /// Directories of which only the attributes are out of date.
    attributes: BTreeSet<OsString>,
}

impl Stale {
    pub fn everything() -> Stale {
        Stale { whole: [OsString::new()].into(), ..Stale::default() }
    }

    pub fn add(&mut self, other: Stale) {
        self.whole.extend(other.whole);
        self.attributes.extend(other.attributes);
    }

    pub fn covers(&self, path: &Path) -> bool {
        path.ancestors().any(|it| self.whole.contains(it.as_os_str()))
    }

    /// Those that are wholly out of date, and not below another such.
    pub fn tops(&self) -> impl Iterator<Item = &Path> {
        self.whole.iter().map(Path::new).filter(|path| path.parent().is_none_or(|dir| !self.covers(dir)))
    }

    /// For each directory, those of its names that lead to anything stale.
    pub fn routes(&self) -> BTreeMap<&Path, BTreeSet<OsString>> {
        let mut routes = BTreeMap::<_, BTreeSet<_>>::new();
        for path in self.tops().chain(self.attributes.iter().map(Path::new)).flat_map(Path::ancestors) {
            if let Some((dir, name)) = path.parent().zip(path.file_name()) {
                routes.entry(dir).or_default().insert(name.into());
            }
        }
        routes
    }
}

#[derive(Default)]
pub struct Plan {
    /// In the last generation.
    pub stale: Stale,
    /// Whether a name may have gone. If so, any new file may be a version of one that the last generation has.
    pub may_drop_names: bool,
    /// For each new name, where the last generation has what it leads to.
    origins: BTreeMap<PathBuf, Option<PathBuf>>,
    /// Generations share a file's attributes too, so a file is copied again if only those have changed.
    changed_files: BTreeSet<Ino>,
    flawed: BTreeSet<PathBuf>,
}

impl Plan {
    pub fn from_nothing() -> Plan {
        Plan { stale: Stale::everything(), may_drop_names: true, ..Plan::default() }
    }

    pub fn new(changes: Vec<Change>, last: &Generation) -> Plan {
        let mut plan = Plan { flawed: last.flawed.iter().map(PathBuf::from).collect(), ..Plan::default() };
        plan.stale.whole.extend(last.flawed.iter().cloned());
        for Change { kind, entry, path, from } in changes {
            plan.stale.whole.extend(
                from.as_ref()
                    .filter(|_| {
                        kind == ChangeKind::Moved && !larkfs_base::planted("backups-keep-moved-files")
                    })
                    .map(Into::into),
            );
            plan.may_drop_names |= matches!(kind, ChangeKind::Deleted | ChangeKind::Moved);
            match kind {
                ChangeKind::Deleted => {}
                ChangeKind::Created | ChangeKind::Moved => _ = plan.origins.insert(path.clone(), from),
                _ if entry.kind == Kind::Directory => {
                    plan.stale.attributes.insert(path.into());
                    continue;
                }
                _ => _ = plan.changed_files.insert(entry.ino),
            }
            if !plan.stale.covers(&path) {
                plan.stale.whole.insert(path.into());
            }
        }
        plan
    }

    /// Where the last generation has what is now at `path`, given the same for its directory.
    pub fn origin(&self, path: &Path, of_dir: Option<&Path>) -> Option<PathBuf> {
        self.origins.get(path).cloned().unwrap_or_else(|| Some(of_dir?.join(path.file_name()?)))
    }

    pub fn may_share(&self, ino: Ino, origin: &Path) -> bool {
        !self.changed_files.contains(&ino)
            && !self.flawed.contains(origin)
            && !larkfs_base::planted("backups-share-nothing")
    }
}
