//! Which files a system call would take pages or a size from without asking the node, or pass to another process.

use std::fs::File;
use std::os::unix::fs::FileExt;

use libc::c_long;

/// Each call, with the argument that names the file.
const COPIES: [(c_long, usize); 4] =
    [(libc::SYS_sendfile, 1), (libc::SYS_splice, 0), (libc::SYS_copy_file_range, 0), (libc::SYS_ioctl, 0)];
/// The same for 32-bit programs, which have two kinds of `sendfile`.
#[cfg(target_arch = "x86_64")]
const NARROW_COPIES: [(c_long, usize); 5] = [(187, 1), (239, 1), (313, 0), (377, 0), (54, 0)];
#[cfg(not(target_arch = "x86_64"))]
const NARROW_COPIES: [(c_long, usize); 5] = [(187, 1), (239, 1), (340, 0), (391, 0), (54, 0)];
/// The kernel's limit on the messages of one call, and far more than the descriptors of one message take.
const MESSAGES_MAX: u64 = 1024;
const CONTROL_BYTES_MAX: u64 = 4096;
const NARROW_GETCWD: c_long = 183;
const ENTRY: u8 = 1;
const EXIT: u8 = 2;
const IS_64_BIT: u32 = 1 << 31;

/// The kernel's `struct ptrace_syscall_info`.
#[derive(Default)]
#[repr(C)]
pub(super) struct Call {
    stage: u8,
    architecture: u32,
    pointers: [u64; 2],
    number: u64,
    arguments: [u64; 6],
}

impl Call {
    pub fn is_getcwd(&self) -> bool {
        let getcwd = if self.architecture & IS_64_BIT == 0 { NARROW_GETCWD } else { libc::SYS_getcwd };
        self.stage == ENTRY && self.number as c_long == getcwd
    }

    /// For a call that the kernel allows or refuses by its own copy of a file's owner, or answers from its copy of the size.
    /// With a path, it would ask the node first.
    pub fn descriptor_judged_by_copy(&self) -> Option<u32> {
        let is_judged = match self.number as c_long {
            libc::SYS_fchmod | libc::SYS_fchown | libc::SYS_fsetxattr | libc::SYS_fremovexattr => true,
            libc::SYS_utimensat => self.arguments[1] == 0,
            libc::SYS_ioctl => self.arguments[1] as u32 == libc::FIONREAD as u32,
            _ => false,
        };
        (is_judged && self.stage == ENTRY && self.architecture & IS_64_BIT != 0)
            .then_some(self.arguments[0] as u32)
    }

    pub fn is_beginning(&self) -> bool {
        self.stage == ENTRY
    }

    pub fn is_ending(&self) -> bool {
        self.stage == EXIT
    }

    /// Whether the call is ending with `EINTR`.
    pub fn was_interrupted(&self) -> bool {
        // At that stage the result is where the number was.
        self.is_ending() && self.number as i64 == -i64::from(libc::EINTR)
    }

    /// For the `thread` that is making the call. `is_exposed` is asked about its descriptors.
    pub fn must_wait(
        &self,
        thread: u32,
        has_any_exposed: impl Fn() -> bool,
        is_exposed: impl Fn(u32) -> bool,
    ) -> bool {
        let among = |copies: &[(c_long, usize)]| {
            copies
                .iter()
                .any(|&(call, at)| call == self.number as c_long && is_exposed(self.arguments[at] as u32))
        };
        let sends = |messages: u64| {
            let address = |index| self.arguments[1].wrapping_add(index * size_of::<libc::mmsghdr>() as u64);
            let Ok(memory) = File::open(format!("/proc/{thread}/mem")) else { return true };
            (0..messages.min(MESSAGES_MAX))
                .flat_map(|it| sent_descriptors(&memory, address(it)))
                .any(&is_exposed)
        };
        match self.number as c_long {
            _ if self.stage != ENTRY => false,
            // What has been put in a ring cannot be seen.
            libc::SYS_io_uring_enter => has_any_exposed(),
            _ if self.architecture & IS_64_BIT == 0 => among(&NARROW_COPIES),
            libc::SYS_sendmsg => sends(1),
            libc::SYS_sendmmsg => sends(u64::from(self.arguments[2] as u32)),
            _ => among(&COPIES),
        }
    }
}

/// The descriptors in the control data of a `struct msghdr`. One that cannot be read cannot be sent either.
fn sent_descriptors(memory: &File, message: u64) -> Vec<u32> {
    const CONTROL_FIELD: u64 = std::mem::offset_of!(libc::msghdr, msg_control) as u64;
    let bytes = |at: u64, len: u64| {
        let mut bytes = vec![0; len as usize];
        memory.read_exact_at(&mut bytes, at).ok().map(|()| bytes)
    };
    let word = |at: u64| Some(u64::from_ne_bytes(bytes(message.wrapping_add(at), 8)?.try_into().ok()?));
    let control = || bytes(word(CONTROL_FIELD)?, word(CONTROL_FIELD + 8)?.min(CONTROL_BYTES_MAX));
    let rights = [libc::SOL_SOCKET, libc::SCM_RIGHTS].map(i32::to_ne_bytes).concat();
    let (control, mut found) = (control().unwrap_or_default(), Vec::new());
    let mut rest = &control[..];
    // Each record has its length, its kind, and its data.
    while let Some(len) = rest.first_chunk().map(|&len| u64::from_ne_bytes(len) as usize)
        && let Some((kind, data)) = rest.get(8..len).and_then(|record| record.split_at_checked(8))
    {
        if kind == rights {
            found.extend(data.as_chunks().0.iter().map(|&it| u32::from_ne_bytes(it)));
        }
        rest = rest.get(len.next_multiple_of(8)..).unwrap_or_default();
    }
    found
}
