//! All that the main thread waits for, as one stream of news.

use std::io::{self, Read, Write};
use std::os::fd::AsFd;
use std::os::unix::net::UnixStream;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, mpsc};
use std::time::Duration;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM, SIGUSR2};
use signal_hook::low_level::pipe;

use crate::control::{Listener, Replier, Request};

pub enum News {
    Nothing,
    Command(Request, Replier),
    Reload,
    Terminate,
    /// The wait for a turn to stop is over.
    MayStop,
    /// An operator has asked for a restart, and nothing is in its way.
    MayRestart(Replier),
    /// An operator is stopping all nodes.
    AllAreStopping,
    /// The client has started. The store may still be opening.
    CanServe,
    Started(anyhow::Result<()>),
    Restart,
    Unmounted,
    DiskGone(anyhow::Error),
    Stopped {
        is_clean: bool,
    },
}

pub struct Inbox {
    listener: Option<Listener>,
    /// Each gets a byte for each piece of news of its kind.
    terminate: UnixStream,
    reload: UnixStream,
    bell: UnixStream,
    posted: mpsc::Receiver<News>,
    terminations: usize,
    are_all_stopping: bool,
    expects_successor: Arc<AtomicBool>,
}

/// For other threads, and tasks.
#[derive(Clone)]
pub struct Post(mpsc::Sender<News>, Arc<UnixStream>);

impl Post {
    pub fn send(&self, news: News) {
        let _main_thread_may_be_done = (self.0.send(news), (&*self.1).write(&[0]));
    }
}

/// SIGHUP, which would end the process if it were not caught. Catch it before the key is first read, so that none is missed.
pub struct Reloads(UnixStream);

impl Reloads {
    pub fn catch() -> io::Result<Reloads> {
        catch(&[SIGHUP]).map(Reloads)
    }

    /// An `exec` undoes the catching, but not this. Unlike a blocked signal, it also suits an earlier release as the successor.
    #[expect(unsafe_code, reason = "neither signal-hook nor rustix can ignore a signal")]
    pub fn ignore() {
        // SAFETY: no code runs for a signal that is ignored.
        unsafe { libc::signal(SIGHUP, libc::SIG_IGN) };
    }
}

impl Inbox {
    pub fn new(listener: Option<Listener>, Reloads(reload): Reloads) -> io::Result<(Inbox, Post)> {
        let expects_successor = Arc::default();
        signal_hook::flag::register(SIGUSR2, Arc::clone(&expects_successor))?;
        let terminate = catch(&[SIGTERM, SIGINT, SIGUSR2])?;
        let (bell, ringer) = UnixStream::pair()?;
        bell.set_nonblocking(true)?;
        let (sender, posted) = mpsc::channel();
        Ok((
            Inbox {
                listener,
                terminate,
                reload,
                bell,
                posted,
                terminations: 0,
                are_all_stopping: false,
                expects_successor,
            },
            Post(sender, Arc::new(ringer)),
        ))
    }

    /// Whether the stop that has been asked for is the first half of a restart.
    pub fn expects_successor(&self) -> bool {
        self.expects_successor.load(Ordering::SeqCst)
    }

    /// Makes the socket for commands, if the start had no room for it.
    pub fn listen(&mut self, data: impl AsFd) {
        if self.listener.is_none() {
            self.listener = Listener::bind(data).ok().flatten();
        }
    }

    /// How often [`News::Terminate`] has been given.
    pub fn terminations(&self) -> usize {
        self.terminations
    }

    pub fn is_told_to_stop(&self) -> bool {
        self.terminations > 0 || self.are_all_stopping
    }

    /// Waits at most `limit`.
    pub fn next(&mut self, limit: Duration) -> News {
        let sockets = [&self.terminate, &self.reload, &self.bell];
        let mut ready = sockets.map(|socket| PollFd::new(socket, PollFlags::IN)).to_vec();
        ready.extend(self.listener.iter().map(|listener| PollFd::new(listener, PollFlags::IN)));
        let _interrupted = poll(&mut ready, Timespec::try_from(limit).ok().as_ref());
        let take_byte = |mut socket: &UnixStream| socket.read(&mut [0]).is_ok_and(|count| count > 0);
        if take_byte(&self.bell) {
            let news = self.posted.try_recv().unwrap_or(News::Nothing);
            self.are_all_stopping |= matches!(news, News::AllAreStopping);
            news
        } else if take_byte(&self.terminate) {
            self.terminations += 1;
            News::Terminate
        } else if take_byte(&self.reload) {
            News::Reload
        } else {
            self.listener
                .as_ref()
                .and_then(Listener::accept)
                .map_or(News::Nothing, |(request, replier)| News::Command(request, replier))
        }
    }
}

fn catch(signals: &[i32]) -> io::Result<UnixStream> {
    let (ours, handlers) = UnixStream::pair()?;
    ours.set_nonblocking(true)?;
    for &signal in signals {
        pipe::register(signal, handlers.try_clone()?)?;
    }
    Ok(ours)
}
