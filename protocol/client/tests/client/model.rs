//! A plain file system in memory, to say what each call should give.

use std::collections::BTreeMap;

use larkfs_base::Ino;
use larkfs_client::{Attr, Kind, Refusal};

#[derive(Default)]
pub struct Inode {
    pub is_dir: bool,
    pub mode: u16,
    pub bytes: Vec<u8>,
    pub names: BTreeMap<Vec<u8>, Ino>,
    pub xattr: Option<u8>,
}

pub struct Model(pub BTreeMap<Ino, Inode>);

impl Model {
    pub fn inode(&mut self, ino: Ino) -> &mut Inode {
        self.0.get_mut(&ino).unwrap()
    }

    pub fn find(&self, dir: Ino, name: &[u8]) -> Option<Ino> {
        self.0[&dir].names.get(name).copied()
    }

    pub fn links(&self, ino: Ino) -> usize {
        self.0.values().flat_map(|dir| dir.names.values()).filter(|&&named| named == ino).count()
    }

    pub fn linked(&self, is_dir: bool) -> Vec<Ino> {
        let is_linked = |ino: Ino| ino == Ino::ROOT || self.links(ino) > 0;
        self.0
            .iter()
            .filter(|(ino, inode)| inode.is_dir == is_dir && is_linked(**ino))
            .map(|(ino, _)| *ino)
            .collect()
    }

    /// What is wrong with `attr`, if anything.
    pub fn differs(&self, attr: &Attr) -> Option<String> {
        let inode = &self.0[&attr.ino];
        let subdirs = inode.names.values().filter(|ino| self.0[ino].is_dir).count();
        let expected = match (inode.is_dir, self.links(attr.ino)) {
            (false, links) => (Kind::File, inode.mode, links, inode.bytes.len() as u64),
            (true, 0) if attr.ino != Ino::ROOT => (Kind::Directory, inode.mode, 0, attr.size),
            (true, _) => (Kind::Directory, inode.mode, 2 + subdirs, attr.size),
        };
        let found = (attr.kind, attr.mode, attr.nlink as usize, attr.size);
        (found != expected).then(|| format!("{}: {found:?} instead of {expected:?}", attr.ino))
    }

    pub fn bytes(&self, ino: Ino, offset: u64, len: usize) -> &[u8] {
        let bytes = &self.0[&ino].bytes;
        &bytes[bytes.len().min(offset as usize)..bytes.len().min(offset as usize + len)]
    }

    pub fn write(&mut self, ino: Ino, offset: usize, data: &[u8]) {
        let bytes = &mut self.inode(ino).bytes;
        bytes.resize(bytes.len().max(offset + data.len()), 0);
        bytes[offset..offset + data.len()].copy_from_slice(data);
    }

    pub fn remove(&mut self, dir: Ino, name: &[u8], as_dir: bool) -> Result<(), Refusal> {
        self.check_removable(self.find(dir, name).ok_or(Refusal::NotFound)?, as_dir)?;
        self.inode(dir).names.remove(name);
        Ok(())
    }

    /// On failure, gives every reason that applies: POSIX does not rank them.
    pub fn rename(
        &mut self,
        from: (Ino, &[u8]),
        to: (Ino, &[u8]),
        replace: bool,
    ) -> Result<(), Vec<Refusal>> {
        let moved = self.find(from.0, from.1).ok_or(vec![Refusal::NotFound])?;
        let mut reasons = Vec::from_iter(self.holds(moved, to.0).then_some(Refusal::Invalid));
        match self.find(to.0, to.1) {
            Some(_) if !replace => reasons.push(Refusal::Exists),
            Some(same) if same == moved => return Ok(()),
            Some(old) => {
                reasons.extend(self.check_removable(old, self.0[&moved].is_dir).err());
                reasons.extend(self.holds(old, from.0).then_some(Refusal::NotEmpty));
            }
            None => {}
        }
        if !reasons.is_empty() {
            return Err(reasons);
        }
        self.inode(from.0).names.remove(from.1);
        self.inode(to.0).names.insert(to.1.into(), moved);
        Ok(())
    }

    fn holds(&self, top: Ino, ino: Ino) -> bool {
        top == ino || self.0[&top].names.values().any(|&below| self.holds(below, ino))
    }

    fn check_removable(&self, ino: Ino, as_dir: bool) -> Result<(), Refusal> {
        match (&self.0[&ino], as_dir) {
            (Inode { is_dir: true, .. }, false) => Err(Refusal::IsDirectory),
            (Inode { is_dir: false, .. }, true) => Err(Refusal::NotDirectory),
            (inode, _) if !inode.names.is_empty() => Err(Refusal::NotEmpty),
            _ => Ok(()),
        }
    }
}
