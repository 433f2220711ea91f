//! Chooses the arguments of calls: users, modes, sizes, offsets and attributes. Boundaries are favoured.

use rustix::fs::OFlags;

use super::Generator;
use crate::identity::{Identity, Privilege, TEAM, USERS};
use crate::step::{ACCESS_ACL, NewTime, Octal, OpenFlags, Pattern, Transfer, XattrValue};

pub const PAGE_BYTES: u64 = 4096;
const HUGE_OFFSETS: [u64; 4] = [1 << 31, 1 << 32, 1 << 44, 1 << 62];

pub const ACLS: [&str; 2] = [ACCESS_ACL, "system.posix_acl_default"];
const CAPABILITIES: &str = "security.capability";
pub const XATTRS: [&str; 5] = ["user.a", "user.b", "user.c", "trusted.a", CAPABILITIES];
/// Revision 2 of the format, granting `CAP_NET_RAW`.
const SOME_CAPABILITIES: [u32; 5] = [0x0200_0000, 1 << 13, 0, 0, 0];
/// All of a file's attributes together stay under larkfs's limit.
const XATTR_BYTES_MAX: usize = 20_000;

/// The tags of the entries of an ACL, in the order that the kernel requires.
mod acl {
    pub const VERSION: u32 = 2;
    pub const OWNER: u16 = 0x01;
    pub const USER: u16 = 0x02;
    pub const OWNING_GROUP: u16 = 0x04;
    pub const GROUP: u16 = 0x08;
    pub const MASK: u16 = 0x10;
    pub const OTHERS: u16 = 0x20;
}

impl Generator {
    pub(super) fn identity(&mut self) -> Identity {
        if !self.profile.has_users {
            return Identity::ROOT;
        }
        let user = self.pick(&USERS);
        if self.profile.has_namespaces && self.chance(50) {
            match self.pick(&[Privilege::EmptyNamespace, Privilege::OwnNamespace, Privilege::SharedNamespace])
            {
                privilege @ Privilege::SharedNamespace => {
                    Identity { user: self.pick(&USERS[..2]), privilege }
                }
                privilege => Identity { user, privilege },
            }
        } else if self.profile.has_partial_privileges && self.chance(50) {
            let choices = [
                (0, Privilege::None),
                (user, Privilege::Chown),
                (user, Privilege::AnyOwner),
                (user, Privilege::All),
            ];
            let (user, privilege) = self.pick(&choices);
            Identity { user, privilege }
        } else {
            Identity { user, privilege: Privilege::None }
        }
    }

    pub(super) fn user(&mut self) -> u32 {
        if self.chance(15) { 0 } else { self.pick(&USERS) }
    }

    pub(super) fn group(&mut self) -> u32 {
        if self.chance(40) { TEAM } else { self.user() }
    }

    /// Mostly permissive, so that most calls get past the permission checks.
    pub(super) fn mode(&mut self) -> Octal {
        let any = self.rng.u32(..0o1000);
        let rights = self.pick(&[0o777, 0o777, 0o777, 0o777, 0o777, 0o775, 0o770, 0o755, 0o766, 0o700, any]);
        let special = if self.profile.has_special_modes && self.chance(30) { self.rng.u32(..8) } else { 0 };
        Octal(special << 9 | rights)
    }

    pub(super) fn open_flags(&mut self, always: OFlags) -> OpenFlags {
        let mut flags = always | self.pick(&[OFlags::RDONLY, OFlags::WRONLY, OFlags::RDWR, OFlags::RDWR]);
        let extras = [
            (OFlags::TRUNC, 6),
            (OFlags::APPEND, 12),
            (OFlags::SYNC, 3),
            (OFlags::DIRECT, 3),
            (OFlags::NOFOLLOW, 5),
        ];
        for (flag, percent) in extras {
            flags.set(flag, self.chance(percent));
        }
        flags.set(OFlags::EXCL, always.contains(OFlags::CREATE) && self.chance(20));
        OpenFlags::new(flags)
    }

    /// Every order of magnitude occurs, but the largest seldom, since they take the most time.
    pub(super) fn length(&mut self) -> usize {
        let limit = match self.rng.u16(..1000) {
            0..8 => self.profile.transfer_bytes_max,
            8..120 => self.profile.transfer_bytes_max.min(1 << 20),
            _ => self.profile.transfer_bytes_max.min(16 << 10),
        };
        let magnitude = if self.chance(50) { limit } else { limit >> self.rng.u32(..=limit.ilog2()) };
        match self.rng.u8(..4) {
            0 => (1usize << magnitude.ilog2()).saturating_add_signed(self.pick(&[-1, 0, 0, 1])),
            _ => self.rng.usize(1..=magnitude),
        }
    }

    /// An offset in or near a file of this size.
    pub(super) fn offset(&mut self, size: u64) -> u64 {
        let span = 2 * self.profile.transfer_bytes_max as u64;
        let offset = match self.rng.u8(..100) {
            0..2 if self.profile.has_huge_offsets => {
                self.pick(&HUGE_OFFSETS) - self.rng.u64(..2 * PAGE_BYTES)
            }
            0..15 => 0,
            15..25 => size,
            25..40 => size.saturating_sub(self.length() as u64),
            40..47 => size + self.length() as u64,
            47..70 => self.length() as u64,
            _ => self.rng.u64(..=size.min(span)),
        };
        if self.chance(25) { offset - offset % PAGE_BYTES } else { offset }
    }

    pub(super) fn pattern(&mut self, len: usize) -> Pattern {
        Pattern { seed: if self.chance(5) { 0 } else { self.rng.u32(1..) }, len }
    }

    pub(super) fn transfer(&mut self) -> Transfer {
        match self.profile.splices && self.chance(30) {
            true => self.pick(&[Transfer::Sendfile, Transfer::Splice]),
            false => self.pick(&[Transfer::Plain, Transfer::Plain, Transfer::Vectored]),
        }
    }

    pub(super) fn time(&mut self) -> NewTime {
        let chosen = NewTime::At {
            seconds: self.rng.i64(-1_000_000..1_000_000_000),
            nanos: self.rng.u32(..1_000_000_000),
        };
        self.pick(&[NewTime::Keep, NewTime::Now, chosen, chosen])
    }

    pub(super) fn xattr_value(&mut self, name: &str) -> XattrValue {
        if name == CAPABILITIES {
            return XattrValue::Bytes(SOME_CAPABILITIES.iter().flat_map(|word| word.to_le_bytes()).collect());
        }
        let len = if self.chance(90) { self.rng.usize(..40) } else { self.rng.usize(..XATTR_BYTES_MAX) };
        XattrValue::Pattern(self.pattern(len))
    }

    pub(super) fn acl(&mut self) -> XattrValue {
        let (has_user, has_group) = (self.chance(60), self.chance(40));
        let entries = [
            (acl::OWNER, u32::MAX, true),
            (acl::USER, self.user(), has_user),
            (acl::OWNING_GROUP, u32::MAX, true),
            (acl::GROUP, self.group(), has_group),
            (acl::MASK, u32::MAX, has_user || has_group || self.chance(20)),
            (acl::OTHERS, u32::MAX, true),
        ];
        let mut bytes = acl::VERSION.to_le_bytes().to_vec();
        for (tag, id, _) in entries.into_iter().filter(|&(.., is_present)| is_present) {
            let rights: u16 = if self.chance(65) { 0o7 } else { self.rng.u16(..=0o7) };
            bytes.extend([&tag.to_le_bytes()[..], &rights.to_le_bytes(), &id.to_le_bytes()].concat());
        }
        XattrValue::Bytes(bytes)
    }
}
