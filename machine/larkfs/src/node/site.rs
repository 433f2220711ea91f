//! All that a node needs of its machine. Whatever an operator can have got wrong fails here, with a
//! message that says what to do, before anything stored is touched.

use std::net::{SocketAddr, TcpListener};

use anyhow::{Context, Result};
use larkfs_host::disk::Disk;
use larkfs_net::{Network, Threads};
use larkfs_node::{Config, Lodging};
use larkfs_runtime::DataDirectory;

use super::{founder, fstab, home, needs, port};
use crate::control::Listener;
use crate::options::NodeOptions;
use crate::{address, key_file};

pub struct Site {
    pub mount: larkfs_mount::Mount,
    pub disk: DataDirectory,
    pub network: Network,
    pub threads: Threads,
    /// Where peers reach the node.
    pub address: SocketAddr,
    pub address_watch: address::Watch,
    pub http: Option<TcpListener>,
    pub listener: Option<Listener>,
    pub config: Config,
}

impl Site {
    pub fn claim(options: &NodeOptions) -> Result<Site> {
        needs::ensure_all(options)?;
        let keys = key_file::read(&options.key_file)?;
        let shown = options.data.display();
        let disk = DataDirectory::open(&options.data)
            .with_context(|| format!("cannot use the data directory {shown}"))?;

        larkfs_upgrade::check_format(&disk)?;
        let is_member = disk.list().is_ok_and(|files| !files.is_empty());
        let seeds = address::seeds(&options.join, options.listen, is_member)?;
        // With no name server, the default route may leave by another interface than the cluster is on.
        let landmarks = [seeds.clone(), larkfs_node::remembered_peers(&disk)].concat();
        let mut address = address::advertised(options.listen, &landmarks)?;
        match address::check_seeds(&seeds, &keys) {
            // Anybody can send a refusal, and a member has the peers that it remembers.
            Err(refusal) if is_member => tracing::warn!("{refusal}; trying the other members"),
            checked => checked?,
        }
        let address_watch = address::Watch::new(options.listen, address, &landmarks);
        let (network, threads) = port::bind(options.listen, &mut address, &keys, is_member)?;
        larkfs_upgrade::format_of(&disk).into_iter().for_each(|format| network.raise_level(format.level()));
        let http = options.http.map_or(Ok(None), |at| port::bind_http(at, is_member))?;

        let mut config = options.config(&disk, seeds)?;
        config.settings.has_founded = founder::has_founded(options, is_member);
        let (path, depth) = (disk.path().as_os_str().as_encoded_bytes(), fstab::mount_depth(disk.path()));
        config.settings.lodging = Lodging::new(home::hardware().as_deref(), path, depth)
            .bound_from(fstab::source_depth(disk.path()));
        larkfs_upgrade::upgrade(&disk)?;
        let listener =
            Listener::bind(&disk).with_context(|| format!("cannot write in the data directory {shown}"))?;
        if listener.is_none() {
            tracing::warn!(
                "the disk of {shown} is full: commands cannot reach this node until there is room"
            );
        }
        if let Some(Err(error)) = options.config.as_ref().map(|file| fstab::remember_disk(disk.path(), file))
        {
            tracing::warn!(%error, "cannot note the data disk beside the configuration file: list it in /etc/fstab");
        }
        let mount = larkfs_mount::Mount::open(
            &options.mount,
            disk.path(),
            home::has_joined(&disk),
            options.boot_wait,
            options.risk_wrong_answers,
        )?;
        Ok(Site { mount, disk, network, threads, address, address_watch, http, listener, config })
    }
}
