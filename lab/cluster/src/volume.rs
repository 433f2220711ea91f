//! A node's own disk: ext4 on a loop device, which can lose power, fail, stall or fill. Needs root.

use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::process::Command;

use rustix::ioctl::{Opcode, Setter, ioctl, opcode};

use crate::command::run;
use crate::error::{At, Result};

const SHUT_DOWN: Opcode = opcode::read::<u32>(b'X', 125);
/// Writes neither data nor journal first.
const WITHOUT_FLUSH: u32 = 2;

#[derive(Debug)]
pub struct Volume {
    pub(crate) root: PathBuf,
}

impl Volume {
    pub(crate) fn create(&self, bytes: u64) -> Result<()> {
        fs::create_dir_all(&self.root).at(&self.root)?;
        File::create(self.image()).and_then(|image| image.set_len(bytes)).at(&self.image())?;
        let options = ["-q", "-m0", "-N1024", "-b4096", "-Elazy_journal_init=1"];
        run(Command::new("mkfs.ext4").args(options).arg(self.image()))?;
        self.mount()
    }

    /// From now on every call fails, and whatever was not synced is lost.
    #[expect(unsafe_code, reason = "no crate wraps this ioctl")]
    pub fn cut_power(&self) -> Result<()> {
        let root = File::open(&self.root).at(&self.root)?;
        // SAFETY: this ioctl reads one `u32`, and writes nothing.
        let outcome = unsafe { ioctl(root, Setter::<SHUT_DOWN, u32>::new(WITHOUT_FLUSH)) };
        outcome.map_err(std::io::Error::from).at(&self.root)
    }

    /// Once its node has ended.
    pub fn restore_power(&self) -> Result<()> {
        self.unmount()?;
        self.mount()
    }

    /// Writes and syncs wait until `unstall`.
    pub fn stall(&self) -> Result<()> {
        run(Command::new("fsfreeze").arg("--freeze").arg(&self.root)).map(drop)
    }

    pub fn unstall(&self) -> Result<()> {
        run(Command::new("fsfreeze").arg("--unfreeze").arg(&self.root)).map(drop)
    }

    /// Of the whole device, so that nothing in it shows when it is put back.
    pub fn take_snapshot(&self) -> Result<()> {
        self.stall()?;
        let copied = run(Command::new("cp").arg("--sparse=always").args([self.image(), self.snapshot()]));
        self.unstall().and(copied.map(drop))
    }

    /// Once its node has ended.
    pub fn roll_back(&self) -> Result<()> {
        self.unmount()?;
        fs::rename(self.snapshot(), self.image()).at(&self.snapshot())?;
        self.mount()
    }

    /// Takes all free space, as another program might.
    pub fn fill(&self) -> Result<()> {
        let filler = File::create(self.filler()).at(&self.filler())?;
        let size = fs::metadata(self.image()).at(&self.image())?.len();
        // It fails, and keeps what it got.
        let _ = rustix::fs::fallocate(filler, rustix::fs::FallocateFlags::empty(), 0, size);
        Ok(())
    }

    pub fn unfill(&self) -> Result<()> {
        fs::remove_file(self.filler()).at(&self.filler())?;
        // Or a power cut would bring it back.
        File::open(&self.root).and_then(|root| root.sync_all()).at(&self.root)
    }

    /// On a new device each time: another mount namespace may still hold the old one.
    fn mount(&self) -> Result<()> {
        let device = run(Command::new("losetup").args(["--find", "--show"]).arg(self.image()))?;
        let mounted = run(Command::new("mount").args(["-text4", device.trim()]).arg(&self.root));
        // This takes effect when it is unmounted.
        run(Command::new("losetup").args(["--detach", device.trim()]))?;
        mounted.map(drop)
    }

    pub(crate) fn is_mounted(&self) -> bool {
        let device = |path| fs::metadata(path).map(|found| found.dev()).ok();
        self.image().exists() && device(self.root.clone()) != device(self.image())
    }

    pub(crate) fn unmount(&self) -> Result<()> {
        if self.is_mounted() {
            run(Command::new("umount").args(["--lazy", "--no-canonicalize"]).arg(&self.root))?;
        }
        Ok(())
    }

    fn image(&self) -> PathBuf {
        self.root.with_extension("img")
    }

    fn snapshot(&self) -> PathBuf {
        self.root.with_extension("snapshot")
    }

    fn filler(&self) -> PathBuf {
        self.root.join("filler")
    }
}
