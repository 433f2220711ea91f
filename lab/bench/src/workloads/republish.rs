//! What does it cost to save a texture that every other mount holds open and cached?

use std::fmt;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use serde::Serialize;

use crate::client::Client;
use crate::crew::Crew;
use crate::data::Content;
use crate::report::Report;
use crate::scratch::Scratch;
use crate::stats::Latency;
use crate::{Error, Result, units};

#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    #[arg(long, default_value_t = 10)]
    pub rounds: u32,
    #[arg(long, default_value = "1MB", value_parser = units::bytes)]
    pub size: u64,
}

#[derive(Serialize)]
struct Figures {
    holders: usize,
    overwrite_unshared: Latency,
    overwrite_shared: Latency,
    rename_unshared: Latency,
    rename_shared: Latency,
}

pub fn run(options: &Options, mounts: &[PathBuf]) -> Result<Report> {
    let scratch = Scratch::create(mounts, 0)?;
    let holders: Vec<_> = (1..mounts.len()).map(|mount| scratch.dir(mount)).collect();
    let (mut crew, settings) = (Crew::default(), options.clone());
    crew.spawn(scratch.dir(0), move |client| _ = client.task("all", || rounds(client, &holders, &settings)));
    let outcome = crew.finish(|_| false).remove(0);
    let waits =
        |what| Latency::of(outcome.log.tasks.iter().filter(|task| task.what == what).map(|task| task.took_s));
    let figures = Figures {
        holders: mounts.len() - 1,
        overwrite_unshared: waits("overwrite unshared"),
        overwrite_shared: waits("overwrite shared"),
        rename_unshared: waits("rename unshared"),
        rename_shared: waits("rename shared"),
    };
    Ok(Report::new("republish", &figures, &outcome.failures()))
}

fn rounds(client: &Client, holders: &[PathBuf], options: &Options) -> Result<()> {
    let publish = |what, name: &str, by_rename| {
        let (content, mut bytes) = (Content::fresh(options.size), Vec::new());
        content.fill(&mut bytes);
        let temporary = format!("{name}@");
        client.task(what, || match by_rename {
            true => client.save(&temporary, &bytes).and_then(|()| client.rename(&temporary, name)),
            false => client.save(name, &bytes),
        });
        content
    };
    // A new texture each time: a file system may stop caching one that keeps changing.
    for round in 0..options.rounds {
        for (by_rename, alone, crowd) in
            [(false, "overwrite unshared", "overwrite shared"), (true, "rename unshared", "rename shared")]
        {
            let [unshared, shared] = [alone, crowd].map(|what| format!("{what} {round}"));
            publish("first", &unshared, false);
            let old = publish("first", &shared, false);
            let open = |dir: &PathBuf| {
                let path = dir.join(&shared);
                Ok((client.call("open", &path, || File::open(&path))?, path))
            };
            let held = holders.iter().map(open).collect::<Result<Vec<_>>>()?;
            check(&held, old)?;
            publish(alone, &unshared, by_rename);
            let new = publish(crowd, &shared, by_rename);
            check(&held, if by_rename { old } else { new })?;
        }
    }
    Ok(())
}

/// Reads the whole texture through every descriptor, side by side.
fn check(held: &[(File, PathBuf)], content: Content) -> Result<()> {
    let read = |(file, path): &(File, PathBuf)| {
        let (mut bytes, path) = (vec![0; content.size as usize], path.clone());
        match file.read_exact_at(&mut bytes, 0).map(|()| content.first_difference(0, &bytes)) {
            Ok(None) => Ok(()),
            Ok(Some(offset)) => Err(Error::WrongData { path, offset }),
            Err(error) => Err(Error::Call { call: "read", path, error }),
        }
    };
    std::thread::scope(|scope| {
        let readers: Vec<_> = held.iter().map(|held| scope.spawn(|| read(held))).collect();
        readers.into_iter().try_for_each(|reader| reader.join().expect("a reader does not panic"))
    })
}

impl fmt::Display for Figures {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        writeln!(f, "{:20}{}", format!("{} holders", self.holders), Latency::HEADING)?;
        writeln!(
            f,
            "overwrite, unshared {}\noverwrite, shared   {}",
            self.overwrite_unshared, self.overwrite_shared
        )?;
        writeln!(
            f,
            "rename, unshared    {}\nrename, shared      {}",
            self.rename_unshared, self.rename_shared
        )
    }
}
