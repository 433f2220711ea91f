//! `--http`: metrics and a dashboard, read-only, for anybody who can reach the port.
//!
//! It shows no file names. However many browsers look, the cluster is surveyed at most once a second,
//! and not at all when none does.

mod metrics;

use std::io::{self, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::{Arc, Mutex, PoisonError};
use std::time::{Duration, Instant};

use larkfs_host::Readings;
use larkfs_node::Status;
use larkfs_operator::{Activity, Survey};
use serde_json::json;

const THREADS: usize = 2;
const REQUEST_BYTES_MAX: usize = 8 << 10;
const REQUEST_TIME_MAX: Duration = Duration::from_secs(2);
const SURVEY_AGE_MAX: Duration = Duration::from_secs(1);
const DASHBOARD: &str = include_str!("http/dashboard.html");
const POLICY: &str =
    "default-src 'none'; connect-src 'self'; script-src 'unsafe-inline'; style-src 'unsafe-inline'";

/// The node, from outside its baton. `None` until it has joined.
pub trait Source: Send + Sync + 'static {
    fn readings(&self) -> Readings;
    fn status(&self) -> Option<Status>;
    fn survey(&self) -> Option<Survey>;
}

struct Server<S> {
    listener: TcpListener,
    source: S,
    latest: Mutex<Option<Snapshot>>,
}

struct Snapshot {
    taken: Instant,
    survey: Survey,
    json: String,
}

pub fn serve(listener: TcpListener, source: impl Source) -> io::Result<()> {
    tracing::info!("the dashboard is at http://{}/", listener.local_addr()?);
    let server = Arc::new(Server { listener, source, latest: Mutex::default() });
    for _ in 0..THREADS {
        let server = server.clone();
        std::thread::Builder::new().name("http".into()).spawn(move || {
            loop {
                match server.listener.accept() {
                    Ok((stream, _)) => drop(server.answer(stream)),
                    Err(_) => std::thread::sleep(REQUEST_TIME_MAX),
                }
            }
        })?;
    }
    Ok(())
}

impl<S: Source> Server<S> {
    fn answer(&self, mut stream: TcpStream) -> io::Result<()> {
        let (method, target) = read_request(&mut stream)?;
        let (status, kind, body) = match (method.as_str(), target.split('?').next().unwrap_or_default()) {
            ("GET", "/") => ("200 OK", "text/html; charset=utf-8", DASHBOARD.into()),
            ("GET", "/metrics") => (
                "200 OK",
                "text/plain; version=0.0.4",
                metrics::render(&self.source.readings(), self.source.status().as_ref()),
            ),
            ("GET", "/cluster.json") => match self.cluster() {
                Some(json) => ("200 OK", "application/json", json),
                None => {
                    ("503 Service Unavailable", "text/plain", "the node is waiting for its cluster\n".into())
                }
            },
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
            let activity = latest.as_ref().map(|earlier| Activity::between(&earlier.survey, &survey));
            let nodes: Vec<_> = (survey.nodes.iter())
                .map(|node| {
                    let fill = node.vitals.as_ref().map(|it| it.used_bytes as f64 / it.capacity_bytes.max(1) as f64);
                    json!({ "id": node.id, "name": node.name, "zone": node.zone, "state": node.state, "council": node.in_council, "fill": fill })
                })
                .collect();
            let json =
                json!({ "at": survey.at_seconds, "status": status, "activity": activity, "nodes": nodes })
                    .to_string();
            *latest = Some(Snapshot { taken: Instant::now(), survey, json });
        }
        latest.as_ref().map(|snapshot| snapshot.json.clone())
    }
}

/// The method and the target.
fn read_request(stream: &mut TcpStream) -> io::Result<(String, String)> {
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
