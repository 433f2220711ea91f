//! Just enough HTTP and WebDriver to look at a page in headless Chromium.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::process::{Child, Command, Stdio};

use serde_json::{Value, json};

use crate::eventually;

/// The status code and the body.
pub fn http(to: SocketAddr, method: &str, path: &str, body: &str) -> std::io::Result<(u16, String)> {
    let mut stream = TcpStream::connect(to)?;
    stream.write_all(
        format!("{method} {path} HTTP/1.1\r\nHost: {to}\r\nContent-Length: {}\r\n\r\n{body}", body.len())
            .as_bytes(),
    )?;
    let mut reply = BufReader::new(stream);
    let head: Vec<String> =
        (&mut reply).lines().map_while(Result::ok).take_while(|line| !line.is_empty()).collect();
    let length =
        head.iter().find_map(|line| line.to_lowercase().strip_prefix("content-length:")?.trim().parse().ok());
    let mut body = String::new();
    reply.take(length.unwrap_or(0)).read_to_string(&mut body)?;
    Ok((head.first().and_then(|line| line.split(' ').nth(1)?.parse().ok()).unwrap_or(0), body))
}

pub struct Browser {
    driver: Child,
    address: SocketAddr,
    path: String,
}

impl Browser {
    pub fn open(url: &str) -> Browser {
        let address = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
        let driver = Command::new("chromedriver")
            .arg(format!("--port={}", address.port()))
            .stdout(Stdio::null())
            .spawn();
        let mut browser = Browser {
            driver: driver.expect("`scripts/setup tests` installs chromedriver"),
            address,
            path: "/session".into(),
        };
        eventually("chromedriver listen", || TcpStream::connect(address).is_ok());

        let mut args = vec![
            "--headless",
            "--disable-gpu",
            "--disable-quic",
            "--no-first-run",
            "--disable-background-networking",
            "--disable-component-update",
            "--disable-sync",
        ];
        args.extend(rustix::process::geteuid().is_root().then_some("--no-sandbox"));
        let opened = browser.post(
            "",
            json!({ "capabilities": { "alwaysMatch": { "goog:chromeOptions": { "args": args } } } }),
        );
        browser.path += &format!("/{}", opened["sessionId"].as_str().unwrap());
        browser.post("/url", json!({ "url": url }));
        browser
    }

    pub fn evaluate(&self, expression: &str) -> Value {
        self.post("/execute/sync", json!({ "script": format!("return {expression}"), "args": [] }))
    }

    fn post(&self, command: &str, body: Value) -> Value {
        let (code, reply) =
            http(self.address, "POST", &format!("{}{command}", self.path), &body.to_string()).unwrap();
        assert_eq!(code, 200, "{reply}");
        serde_json::from_str::<Value>(&reply).unwrap()["value"].take()
    }
}

impl Drop for Browser {
    fn drop(&mut self) {
        let _may_be_gone =
            (http(self.address, "DELETE", &self.path, ""), self.driver.kill(), self.driver.wait());
    }
}
