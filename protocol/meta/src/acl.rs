//! POSIX ACLs, as Linux spells them in extended attributes.
//!
//! A file system must keep an ACL and the mode bits in step, and hand a directory's default ACL on to what is
//! created in it. The kernel enforces them, and the manager does so again for a change.

use larkfs_base::Bytes;

use crate::{Attr, Caller, Refusal};

pub const ACCESS_ACL: &[u8] = b"system.posix_acl_access";
pub const DEFAULT_ACL: &[u8] = b"system.posix_acl_default";

const HEADER: [u8; 4] = 2u32.to_le_bytes();
const OWNER: u8 = 0x01;
const NAMED_USER: u8 = 0x02;
const OWNING_GROUP: u8 = 0x04;
const NAMED_GROUP: u8 = 0x08;
const MASK: u8 = 0x10;
const OTHERS: u8 = 0x20;

/// A tag, permissions and an id, little-endian. Only the low bytes of the first two are in use.
type Rule = [u8; 8];
const TAG: usize = 0;
const PERMISSIONS: usize = 2;

pub struct Acl {
    rules: Vec<Rule>,
    /// The rules that the mode shows, from its lowest three bits up.
    shown: [usize; 3],
}

impl Acl {
    pub fn parse(bytes: &[u8]) -> Result<Acl, Refusal> {
        let (rules, []) = bytes.strip_prefix(&HEADER).ok_or(Refusal::Invalid)?.as_chunks() else {
            return Err(Refusal::Invalid);
        };
        let find = |tag| rules.iter().position(|rule: &Rule| rule[TAG] == tag).ok_or(Refusal::Invalid);
        let shown = [find(OTHERS)?, find(MASK).or(find(OWNING_GROUP))?, find(OWNER)?];
        Ok(Acl { rules: rules.to_vec(), shown })
    }

    pub fn to_bytes(&self) -> Bytes {
        [&HEADER[..], self.rules.as_flattened()].concat().into()
    }

    /// `mode`, with its nine permission bits taken from this ACL.
    pub fn over_mode(&self, mode: u16) -> u16 {
        let bits = |class: usize| u16::from(self.rules[self.shown[class]][PERMISSIONS] & 7) << (3 * class);
        mode & !0o777 | bits(0) | bits(1) | bits(2)
    }

    pub fn set_mode(&mut self, mode: u16) {
        for (class, &rule) in self.shown.iter().enumerate() {
            self.rules[rule][PERMISSIONS] = (mode >> (3 * class)) as u8 & 7;
        }
    }

    /// For a caller who does not own the inode. The permissions of several groups do not add up.
    pub fn grants(&self, caller: &Caller, attr: &Attr, wanted: u16) -> Result<bool, Refusal> {
        let (mut is_in_any, mut by_own_group, mut by_some_group) = (false, false, false);
        for &[tag, _, permissions, _, id @ ..] in &self.rules {
            let id = if tag == OWNING_GROUP { attr.gid } else { u32::from_le_bytes(id) };
            let is_enough = u16::from(permissions) & attr.mode >> 3 & wanted == wanted;
            match tag {
                NAMED_USER if id == caller.uid => return Ok(is_enough),
                OWNING_GROUP | NAMED_GROUP => {
                    is_in_any |= caller.is_in(id);
                    by_own_group |= is_enough && caller.is_in(id);
                    by_some_group |= is_enough;
                }
                _ => {}
            }
        }
        caller.is_granted(attr, by_own_group || !is_in_any && attr.mode & wanted == wanted, by_some_group)
    }

    pub fn says_more_than_mode(&self) -> bool {
        self.rules.len() > self.shown.len()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_mangled_acl_is_refused_or_keeps_the_mode_that_it_is_given() {
        let rules = [OWNER, 2, OWNING_GROUP, MASK, OTHERS].map(|tag| [tag, 0, 5, 0, 9, 9, 9, 9]);
        let (sound, random) =
            ([&HEADER[..], rules.as_flattened()].concat(), &mut fastrand::Rng::with_seed(1));
        let accepted = (0..100_000).filter_map(|_| Acl::parse(&larkfs_world::mangle(random, &sound)).ok());
        let round_trip = |mut acl: Acl| {
            acl.set_mode(0o641);
            assert_eq!(Acl::parse(&acl.to_bytes()).unwrap().over_mode(0o4000), 0o4641);
        };
        assert!(accepted.map(round_trip).count() > 10_000);
    }
}
