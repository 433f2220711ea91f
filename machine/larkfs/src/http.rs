//! `--http`: metrics and a dashboard, read-only, for anybody who can reach the port.
//!
//! It shows no file names, and directories' only if it is told to. However many browsers look, the cluster is surveyed at most once a second,
//! and not at all when none does.

mod metrics;

use std::collections::VecDeque;
use std::io::{self, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::{Arc, Mutex, PoisonError, Weak};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use larkfs_host::Readings;
use larkfs_node::Status;
use larkfs_operator::{Activity, NodeSummary, Recent, Survey};

use serde_json::{Value, json};

use crate::units;

/// When one more comes the oldest is dropped, so idle connections cannot keep a scraper out.
const CONNECTIONS_MAX: usize = 16;
const REQUEST_BYTES_MAX: usize = 8 << 10;
const REQUEST_TIME_MAX: Duration = Duration::from_secs(2);
const SURVEY_AGE_MAX: Duration = Duration::from_secs(1);
const RECENT_AGE_MAX: Duration = Duration::from_secs(5);
const DASHBOARD: &str = include_str!("http/dashboard.html");
const POLICY: &str =
    "default-src 'none'; connect-src 'self'; script-src 'unsafe-inline'; style-src 'unsafe-inline'";

/// The node, from outside its baton. `None` until it has joined.
pub trait Source: Send + Sync + 'static {
    fn readings(&self) -> Readings;
    fn status(&self) -> Option<Status>;
    fn survey(&self) -> Option<Survey>;
    fn recent(&self) -> Option<Recent>;
}

struct Server<S> {
    source: S,
    shows_paths: bool,
    latest: Mutex<Option<Snapshot>>,
    recent: Mutex<Option<(Instant, String)>>,
}

struct Snapshot {
    taken: Instant,
    survey: Survey,
    json: String,
}

pub fn serve(listener: TcpListener, source: impl Source, shows_paths: bool) -> io::Result<()> {
    tracing::info!("the dashboard is at http://{}/", listener.local_addr()?);
    let server = Arc::new(Server { source, shows_paths, latest: Mutex::default(), recent: Mutex::default() });
    thread::Builder::new().name("http".into()).spawn(move || server.accept(listener)).map(drop)
}

impl<S: Source> Server<S> {
    fn accept(self: Arc<Self>, listener: TcpListener) {
        let mut open: VecDeque<(Weak<TcpStream>, JoinHandle<_>)> = VecDeque::new();
        for stream in listener.incoming() {
            let Ok(stream) = stream.map(Arc::new) else {
                thread::sleep(REQUEST_TIME_MAX);
                continue;
            };
            open.retain(|(_, answering)| !answering.is_finished());
            if open.len() >= CONNECTIONS_MAX
                && let Some((oldest, answering)) = open.pop_front()
            {
                let _its_own_affair =
                    (oldest.upgrade().map(|it| it.shutdown(Shutdown::Both)), answering.join());
            }
            let (server, watched) = (self.clone(), Arc::downgrade(&stream));
            let answering = thread::Builder::new().spawn(move || server.answer(&stream));
            open.extend(answering.map(|answering| (watched, answering)));
        }
    }

    fn answer(&self, mut stream: &TcpStream) -> io::Result<()> {
        let (method, target) = read_request(stream)?;
        let (status, kind, body) = match (method.as_str(), target.split('?').next().unwrap_or_default()) {
            ("GET", "/") => ("200 OK", "text/html; charset=utf-8", DASHBOARD.into()),
            ("GET", "/metrics") => (
                "200 OK",
                "text/plain; version=0.0.4",
                metrics::render(&self.source.readings(), self.source.status().as_ref()),
            ),
            ("GET", "/cluster.json") => json_or_apology(self.cluster()),
            ("GET", "/recent.json") => json_or_apology(self.recent()),
            ("GET", _) => ("404 Not Found", "text/plain", "try / or /metrics\n".into()),
            _ => ("405 Method Not Allowed", "text/plain", "read-only\n".into()),
        };
        stream.set_write_timeout(Some(REQUEST_TIME_MAX))?;
        let length = body.len();
        let head = format!(
            "Content-Type: {kind}\r\nContent-Length: {length}\r\nContent-Security-Policy: {POLICY}\r\n"
        );
        stream.write_all(
            format!("HTTP/1.1 {status}\r\n{head}Cache-Control: no-store\r\nConnection: close\r\n\r\n{body}")
                .as_bytes(),
        )
    }

    fn cluster(&self) -> Option<String> {
        let mut latest = self.latest.lock().unwrap_or_else(PoisonError::into_inner);
        if latest.as_ref().is_none_or(|snapshot| snapshot.taken.elapsed() > SURVEY_AGE_MAX) {
            let (status, survey) = (self.source.status()?, self.source.survey()?);
            // Rates since a look of long ago would be a false point on the graphs.
            let earlier = latest.as_ref().filter(|earlier| earlier.taken.elapsed() < RECENT_AGE_MAX);
            let activity = earlier.map(|earlier| self.publish(Activity::between(&earlier.survey, &survey)));
            let nodes: Vec<_> = survey.nodes.iter().map(tile).collect();
            let json =
                json!({ "at": survey.at_seconds, "status": status, "activity": activity, "nodes": nodes })
                    .to_string();
            *latest = Some(Snapshot { taken: Instant::now(), survey, json });
        }
        latest.as_ref().map(|snapshot| snapshot.json.clone())
    }

    fn recent(&self) -> Option<String> {
        let mut recent = self.recent.lock().unwrap_or_else(PoisonError::into_inner);
        if recent.as_ref().is_none_or(|(taken, _)| taken.elapsed() > RECENT_AGE_MAX) {
            let activities = self.source.recent()?.activities(&self.source.survey()?).into_iter();
            let samples =
                activities.map(|(at, activity)| json!({ "at": at, "activity": self.publish(activity) }));
            *recent = Some((Instant::now(), Value::from_iter(samples).to_string()));
        }
        recent.as_ref().map(|(_, json)| json.clone())
    }

    /// Without what strangers may not see, and with the users' names.
    fn publish(&self, mut activity: Activity) -> Value {
        activity.busiest_files.clear();
        for directory in activity.busiest_directories.iter_mut().filter(|_| !self.shows_paths) {
            directory.path = format!("inode {}", directory.ino);
        }
        let mut published = json!(activity);
        for (rank, user) in activity.busiest_users.iter().enumerate() {
            published["busiest_users"][rank]["name"] = units::user(user.uid).into();
        }
        published
    }
}

fn json_or_apology(json: Option<String>) -> (&'static str, &'static str, String) {
    match json {
        Some(json) => ("200 OK", "application/json", json),
        None => ("503 Service Unavailable", "text/plain", "the node is waiting for its cluster\n".into()),
    }
}

/// What the dashboard's map shows of a node.
fn tile(node: &NodeSummary) -> Value {
    let fill = node.vitals.as_ref().map(|it| it.used_bytes as f64 / it.capacity_bytes.max(1) as f64);
    let NodeSummary { id, name, zone, role, state, in_council, .. } = node;
    json!({ "id": id, "name": name, "zone": zone, "role": role, "state": state, "council": in_council, "fill": fill })
}

/// The method and the target.
fn read_request(mut stream: &TcpStream) -> io::Result<(String, String)> {
    let (deadline, mut bytes, mut filled) = (Instant::now() + REQUEST_TIME_MAX, [0; REQUEST_BYTES_MAX], 0);
    loop {
        // A timeout of zero is an error, which is what a request that is out of time deserves.
        stream.set_read_timeout(Some(deadline.saturating_duration_since(Instant::now())))?;
        match stream.read(&mut bytes[filled..])? {
            0 => return Err(io::ErrorKind::UnexpectedEof.into()),
            count => filled += count,
        }
        let mut headers = [httparse::EMPTY_HEADER; 64];
        let mut request = httparse::Request::new(&mut headers);
        if request.parse(&bytes[..filled]).map_err(io::Error::other)?.is_complete() {
            return Ok((request.method.unwrap_or_default().into(), request.path.unwrap_or_default().into()));
        }
    }
}
