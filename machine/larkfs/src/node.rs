//! `larkfs node`: the life of the process, on its main thread.
//!
//! It claims its `site` and starts the node. After that this thread only waits: for a signal, an
//! operator's command, or news from the node.

mod answers;
mod beside_config;
mod disk_watch;
mod founder;
pub mod fstab;
pub mod home;
mod inbox;
pub mod needs;
pub mod port;
mod pulse;
mod readiness;
mod site;
mod successor;
mod turn;

use std::cell::{Cell, OnceCell};
use std::path::Path;
use std::pin::pin;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, anyhow, bail};
use larkfs_base::Build;
use larkfs_host::rpc::Rpc;
use larkfs_map::View;
use larkfs_net::Network;
use larkfs_node::{Config, Node};
use larkfs_runtime::{Baton, memory};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

pub use self::home::NotAtHome;
use self::inbox::{Inbox, News, Post, Reloads};
use self::readiness::Readiness;
use self::site::Site;
pub use self::successor::Predecessor;
use crate::control::{Request, Restart};
use crate::history_channel::Server;
use crate::options::NodeOptions;
use crate::{address, http, key_file};

/// A handing over of duties that takes longer is waiting for a cluster that is not there.
const LEAVING_LIMIT: Duration = Duration::from_secs(30);
/// How often systemd is told that a stop is still saving writes.
const REMINDER_INTERVAL: Duration = Duration::from_secs(10);
/// For looking at the machine's memory and address.
const CHORE_INTERVAL: Duration = Duration::from_secs(5);
const UNCLEAN_STOP: &str = "the stop was not clean: writes that no fsync or close had confirmed may be lost";

/// What lives under the baton.
struct Parts {
    rpc: Rpc,
    mount: Rc<larkfs_mount::Logic>,
    began: larkfs_base::Instant,
    /// Set once the node has joined.
    node: OnceCell<Node>,
}

pub fn run(options: NodeOptions) -> Result<()> {
    let reloads = Reloads::catch()?;
    prepare_process();
    larkfs_stripe::self_test()?;
    if let Some(predecessor) = &options.could_replace {
        return predecessor.agree_to_replace(&options);
    }
    let readiness = Readiness::start(options.boot_wait)?;
    let Site { mount, disk, network, threads, address, mut address_watch, http, listener, config } =
        Site::claim(&options)?;
    let (mut inbox, post) = Inbox::new(listener, reloads)?;

    let (source, network) = (disk.path().to_string_lossy().into_owned(), Arc::new(network));
    larkfs_runtime::tell_caller_of_panic(network.clone());
    let disk = Arc::new(disk);
    disk_watch::start(disk.clone(), config.settings.capacity_bytes, post.clone())?;
    let restarter = post.clone();
    let restart = move || restarter.send(News::Restart);
    let baton = larkfs_runtime::start(disk.clone(), network.clone(), threads, address, restart)?;
    let bare_baton = baton.map(|_, _| ());
    let baton = baton.build(|rpc, host| {
        let parts = |mount| Parts { rpc: rpc.clone(), mount, began: host.now(), node: OnceCell::new() };
        std::future::ready(mount.logic(host, bare_baton).map(parts).map(Rc::new))
    })?;
    start(&baton, config, network.clone(), post.clone());
    follow_seeds_until_joined(&baton, &options)?;
    http.map(|listener| http::serve(listener, baton.clone(), options.http_paths)).transpose()?;

    let (mut is_serving, mut has_started, mut restart) = (false, false, None);
    let history_server = Server::new(&baton, |parts| Some(parts.node.get()?.history().clone()));
    let mut trimmer = memory::Trimmer::default();
    let mut founders_note = founder::note_of(&options);
    let outcome = loop {
        founder::write_once_joined(&mut founders_note, &disk);
        trimmer.trim_if_quiet();
        fit_cache(&baton);
        inbox.listen(&*disk);
        if let Err(moved) = address_watch.check() {
            break Err(moved);
        }
        // A firewall may let the others reach only the node's own port.
        if !is_serving && address.port() != options.listen.port() && port::is_free(options.listen) {
            return Err(begin_again());
        }
        match inbox.next(CHORE_INTERVAL) {
            News::Nothing => {}
            News::Command(Request::History, replier) if has_started => {
                history_server.serve(replier.keep_open())
            }
            News::Command(Request::Import, replier) if has_started => {
                let importer = baton.map(|parts, _| parts.node.get().map(|it| it.importer().clone()));
                crate::import::channel::serve(replier.keep_open(), importer)
            }
            News::Command(Request::Restart { needs_turn }, replier) => {
                let is_settled = has_started && !mount.awaits_new_keeper();
                let own = Predecessor::describe(&baton, &options, &disk).filter(|_| is_settled);
                successor::consider(&baton, own, needs_turn, replier, post.clone())
            }
            News::Command(Request::ServingVersion, replier) => {
                replier.reply(Ok((has_started && !mount.awaits_new_keeper()).then(|| Build::this().version)))
            }
            News::MayRestart(replier) => {
                restart = Some(replier);
                break Ok(());
            }
            News::Command(request, replier) => {
                baton.enter(|parts, host| answers::answer(parts, host, request, replier))
            }
            News::Reload => reload_keys(&options, &network),
            News::Started(Err(error)) => {
                mount.withdraw();
                return Err(error);
            }
            News::Started(Ok(())) => {
                has_started = true;
                history_server.admit_guests(Path::new(&source));
            }
            News::CanServe => {
                if let Err(error) = home::note(&disk) {
                    tracing::warn!(%error, "cannot note this machine's id in the data directory");
                }
                pulse::start(disk.clone(), post.clone())?;
                let post = post.clone();
                let unmounted = move || post.send(News::Unmounted);
                mount.serve(&baton, |parts| &parts.mount, options.risk_wrong_answers, unmounted)?;
                is_serving = true;
                tracing::info!(%address, mount = %options.mount.display(), "serving");
                readiness.report_mounted();
            }
            News::Restart => return Err(begin_again()),
            News::Unmounted => {
                mount.expect_no_successor();
                if let Err(error) = crate::mount_point::cover_if_bare(&options.mount) {
                    tracing::warn!(%error, "cannot cover the mount point, which may pass for an empty directory");
                }
                // The others rely on this node, and a supervisor starts only one again that has failed.
                break Err(anyhow!(
                    "somebody has unmounted the file system; to stop a node, send it SIGTERM"
                ));
            }
            News::DiskGone(error) => break Err(error),
            News::Terminate if inbox.terminations() == 1 => {
                turn::await_turn(&baton, options.stop_wait, post.clone())
            }
            News::Terminate | News::MayStop | News::AllAreStopping | News::Stopped { .. } => break Ok(()),
        }
    };
    // Only a whole node can stop cleanly.
    while is_serving && !has_started {
        match inbox.next(REMINDER_INTERVAL) {
            News::Started(started) => has_started = started.map(|()| true)?,
            News::Terminate if inbox.terminations() > 1 => bail!(UNCLEAN_STOP),
            _ => readiness::ask_for_more_time(),
        }
    }
    let stopped = stop(&baton, &mut inbox, restart.is_some(), post.clone());
    if let Some(replier) = restart.filter(|_| !inbox.is_told_to_stop()) {
        tracing::info!("restarting");
        mount.ask_for_new_keeper();
        let lost_locks = baton.enter(|parts, _| Some(parts.node.get()?.fs().lost_locks().count));
        replier.reply(Ok(Restart::Begun { has_saved_all: stopped.is_ok(), lost_locks }));
        let error = successor::exec(successor::program());
        tracing::error!("going on with the old program: {error:#}");
        return Err(begin_again());
    }
    // A supervisor starts only a node again that has failed.
    if outcome.is_ok() && !inbox.expects_successor() {
        mount.expect_no_successor();
    }
    outcome.and(stopped)
}

/// To the mount, this is a crash.
fn begin_again() -> anyhow::Error {
    successor::exec(successor::running_program())
}

fn prepare_process() {
    memory::keep_freed_buffers();
    let descriptors = getrlimit(Resource::Nofile).maximum;
    let _fewer_peers_at_once =
        setrlimit(Resource::Nofile, Rlimit { current: descriptors, maximum: descriptors });
    larkfs_net::reserve_descriptors();
    // A panic in a build that unwinds would leave the other threads holding a lease.
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        report(panic);
        std::process::abort();
    }));
}

/// The cache is a guest: it shrinks when the machine's own users need the memory.
fn fit_cache(baton: &Baton<Rc<Parts>>) {
    let Some(spare_bytes) = memory::spare_bytes() else { return };
    baton.enter(|parts, _| {
        parts.node.get().into_iter().for_each(|node| node.cache().set_spare_memory(spare_bytes))
    });
    if spare_bytes < 0 {
        memory::trim();
    }
}

fn reload_keys(options: &NodeOptions, network: &Network) {
    match key_file::read(&options.key_file) {
        Ok(keys) => {
            network.set_keys(keys);
            tracing::info!("read the key file again");
        }
        Err(error) => tracing::error!("keeping the old keys: {error:#}"),
    }
}

async fn follow_level(view: View, network: Arc<Network>) {
    loop {
        let changed = view.map_changed().notified();
        network.raise_level(view.map().level);
        changed.await;
    }
}

fn start(baton: &Baton<Rc<Parts>>, config: Config, network: Arc<Network>, post: Post) {
    baton.enter(|parts, host| {
        let parts = parts.clone();
        host.spawn(async move {
            let started = Node::start_with_history(&parts.rpc, config, |view, log, cache, history| {
                view.host().spawn(follow_level(view.clone(), network));
                parts.mount.show_history(history);
                // The main thread needs the baton to act on this.
                post.send(News::CanServe);
                parts.mount.start_client(view, |kernel| larkfs_fs::Client::start(view, log, cache, kernel))
            })
            .await;
            let started = started.map(|node| {
                parts.rpc.host().spawn(node.clone().keep_chronicle());
                parts.rpc.host().spawn(node.operator().clone().keep_recent_vitals());
                parts.node.get_or_init(|| node);
            });
            post.send(News::Started(started.map_err(anyhow::Error::msg)));
            if let Some(node) = parts.node.get() {
                node.operator().until_told_to_stop().await;
                post.send(News::AllAreStopping);
            }
        });
    });
}

fn follow_seeds_until_joined(baton: &Baton<Rc<Parts>>, options: &NodeOptions) -> std::io::Result<()> {
    let baton = baton.clone();
    address::keep_looking_up(options.join.clone(), options.listen, move |seeds| {
        baton.enter(|parts, _| {
            parts.rpc.set_found_seeds(seeds);
            parts.node.get().is_none()
        })
    })
}

fn stop(baton: &Baton<Rc<Parts>>, inbox: &mut Inbox, is_restart: bool, post: Post) -> Result<()> {
    tracing::info!("stopping");
    let has_successor = is_restart || inbox.expects_successor();
    baton.enter(|parts, host| {
        let (node, mount, clock) = (parts.node.get().cloned(), parts.mount.clone(), host.clone());
        host.spawn(async move {
            let is_clean = match node {
                Some(node) => {
                    let is_kernel_empty = Cell::new(false);
                    let save = async {
                        let is_saved = node.save_all().await;
                        is_kernel_empty.set(mount.prepare_for_stop().await);
                        is_saved && node.save_all().await
                    };
                    let mut saved = pin!(async {
                        let is_saved =
                            if has_successor { node.with_locks_reserved(save).await } else { save.await };
                        node.operator().finish_saving(is_saved).await
                    });
                    let is_saved = loop {
                        readiness::ask_for_more_time();
                        if let Ok(is_saved) = clock.timeout(REMINDER_INTERVAL, &mut saved).await {
                            break is_saved;
                        }
                    };
                    if has_successor && let Err(why) = node.reserve_locks().await {
                        tracing::warn!("other machines may take this one's locks while it restarts: {why}");
                    }
                    let left = async {
                        if is_kernel_empty.get() {
                            node.leave(true).await
                        } else {
                            node.leave_with_lease().await
                        }
                    };
                    clock.timeout(LEAVING_LIMIT, left).await.is_ok() && is_saved
                }
                None => true,
            };
            post.send(News::Stopped { is_clean });
        });
    });
    loop {
        match inbox.next(LEAVING_LIMIT) {
            News::Stopped { is_clean: true } => return Ok(()),
            // Only a second signal gives up, whatever began the stop.
            News::Terminate if inbox.terminations() == 1 => {}
            News::Stopped { is_clean: false } | News::Terminate => {
                bail!(UNCLEAN_STOP)
            }
            News::Command(_, replier) => replier.reply::<()>(Err("the node is stopping".into())),
            _ => {}
        }
    }
}
