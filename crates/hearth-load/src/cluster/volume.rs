//! A file system of one node's own, whose power can be cut.
//!
//! It is ext4 on a loop device. The shutdown call makes ext4 stop writing at once, without
//! flushing its data or its journal, so the next mount finds only what had reached the device.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result};

use super::process::run_to_end;

/// A mounted image, which is unmounted when dropped.
pub struct Volume {
    image: PathBuf,
    mount_point: PathBuf,
}

impl Volume {
    /// Mounts the image beside `mount_point`, which is made with room for `size_bytes` if it is missing.
    pub fn open(mount_point: &Path, size_bytes: u64) -> Result<Self> {
        anyhow::ensure!(
            rustix::process::geteuid().is_root(),
            "mounting a loop device needs root"
        );
        let image = mount_point.with_extension("ext4");
        fs::create_dir_all(mount_point)?;
        if !image.exists() {
            File::create(&image)?.set_len(size_bytes)?;
            // The image reads as zeros already, so nothing needs clearing, now or in the background.
            let options = ["-q", "-F", "-E", "lazy_itable_init=1,lazy_journal_init=1"];
            run_to_end(Command::new("mkfs.ext4").args(options).arg(&image))?;
        }
        let volume = Self {
            image,
            mount_point: mount_point.to_owned(),
        };
        volume.mount()?;
        Ok(volume)
    }

    /// Drops every write that was not synced, and fails all later ones.
    pub fn cut_power(&self) -> Result<()> {
        shut_down(&File::open(&self.mount_point)?).context("cannot shut the file system down")
    }

    /// Mounts what survived. The node must have ended first.
    pub fn restore_power(&self) -> Result<()> {
        run_to_end(Command::new("umount").arg(&self.mount_point))?;
        self.mount()
    }

    /// How often `text` is in the raw image, freed blocks included, once all writes have reached it.
    pub fn copies_of(&self, text: &str) -> Result<usize> {
        self.sync()?;
        Ok(memchr::memmem::find_iter(&fs::read(&self.image)?, text).count())
    }

    /// Has every write so far reach the image.
    pub fn sync(&self) -> Result<()> {
        run_to_end(Command::new("sync").arg("-f").arg(&self.mount_point))?;
        Ok(())
    }

    /// It takes a new loop device each time. Another mount namespace may still hold the file system
    /// that was shut down, and `mount -o loop` would then bring back that one.
    fn mount(&self) -> Result<()> {
        let mut attach = Command::new("losetup");
        let device = run_to_end(attach.args(["--find", "--show"]).arg(&self.image))?;
        let options = ["-t", "ext4", "-o", "noinit_itable", device.trim()];
        let mounted = run_to_end(Command::new("mount").args(options).arg(&self.mount_point));
        // A device that is in use is freed when it is unmounted.
        run_to_end(Command::new("losetup").args(["--detach", device.trim()]))?;
        mounted.map(drop)
    }
}

impl Drop for Volume {
    fn drop(&mut self) {
        // This fails only if the volume is not mounted.
        let _ = run_to_end(Command::new("umount").arg("--lazy").arg(&self.mount_point));
    }
}

#[allow(unsafe_code)]
fn shut_down(root: &File) -> rustix::io::Result<()> {
    use rustix::ioctl::{Opcode, Setter, ioctl, opcode};
    const EXT4_IOC_SHUTDOWN: Opcode = opcode::read::<u32>(b'X', 125);
    const EXT4_GOING_FLAGS_NOLOGFLUSH: u32 = 2;
    // SAFETY: this call reads one `u32` of flags through its pointer, and writes nothing.
    unsafe {
        ioctl(
            root,
            Setter::<EXT4_IOC_SHUTDOWN, u32>::new(EXT4_GOING_FLAGS_NOLOGFLUSH),
        )
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use super::*;

    #[test]
    fn a_power_cut_keeps_synced_writes_and_loses_the_rest() {
        let folder = tempfile::tempdir().unwrap();
        let root = folder.path().join("disk");
        let volume = match Volume::open(&root, 64 << 20) {
            Ok(volume) => volume,
            Err(error) if std::env::var_os("CI").is_some() => {
                panic!("CI must cut the power: {error:#}")
            }
            Err(error) => return eprintln!("skipped: {error:#}"),
        };
        let mut file = File::create(root.join("log")).unwrap();
        file.write_all(b"synced").unwrap();
        file.sync_all().unwrap();
        file.write_all(b", and not synced").unwrap();
        volume.cut_power().unwrap();
        drop(file);
        volume.restore_power().unwrap();
        assert_eq!(fs::read(root.join("log")).unwrap(), b"synced");
    }
}
