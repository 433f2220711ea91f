//! Pages of a mapping are dropped, with and without direct input on its way into one of them.

use std::rc::Rc;
use std::time::Duration;

use larkfs_kernel::{File, Program, Settings};
use larkfs_vfs::{AccessMode, Result};

use crate::cluster::{cluster_with, flags};
use crate::steps::{HERE, PAGE};

const LATE: Duration = Duration::from_secs(60);

#[derive(Debug, Clone, Copy)]
enum Cause {
    Truncation,
    DirectWrite,
    OtherMachine,
}

const CAUSES: [Cause; 3] = [Cause::Truncation, Cause::DirectWrite, Cause::OtherMachine];

impl Cause {
    async fn drop_first_page(self, [here, there]: &[Program; 2], round: u64) {
        let program = if matches!(self, Cause::OtherMachine) { there } else { here };
        let file = program.open("file", flags(AccessMode::WriteOnly)).await.unwrap();
        match self {
            Cause::Truncation => file.truncate(4 * PAGE as u64 - 100 - round).await.unwrap(),
            _ => file.write(PAGE as u64 - 1, vec![round as u8]).await.unwrap(),
        }
        file.close().await.unwrap()
    }
}

/// Returns what the file begins with after `calls`, unless they fail.
fn with_mapping(
    is_recent: bool,
    calls: impl AsyncFnOnce(&File, &[Program; 2], larkfs_host::Host) -> Result<()> + 'static,
) -> Result<u8> {
    let (_world, stations) = cluster_with(Settings { is_recent, ..Settings::default() });
    let (here, there) = (&stations[HERE], &stations[0]);
    there.save("file", [9; 4 * PAGE]);
    let file = Rc::new(here.run(async |it| it.open("file", flags(AccessMode::ReadWrite)).await.unwrap()));
    let (programs, host) = ([here, there].map(|it| it.linux.program(0)), here.computer.host());
    here.on(&file, async move |it| calls(it, &programs, host).await)?;
    Ok(there.on(&there.open("file"), async |it| it.read(0, 1).await.unwrap())[0])
}

#[test]
fn input_into_a_dropped_page_is_saved_or_reported() {
    for (cause, is_recent) in CAUSES.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        for (is_cleaned, delay) in [(false, Duration::ZERO), (true, Duration::ZERO), (false, LATE)] {
            let outcome = with_mapping(is_recent, async move |file, programs, host| {
                let input = async |land: &dyn Fn(&[u8])| {
                    if is_cleaned {
                        file.fsync().await.unwrap();
                    }
                    cause.drop_first_page(programs, 0).await;
                    host.sleep(delay).await;
                    land(&[1])
                };
                file.take_direct_input(0, input).await;
                file.fsync().await
            });
            assert_ne!(
                outcome,
                Ok(9),
                "{cause:?}, is_recent {is_recent}, is_cleaned {is_cleaned}, after {delay:?}"
            );
        }
    }
}

#[test]
fn plain_stores_and_writes_do_not_pass_for_it() {
    for (cause, is_recent) in CAUSES.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let outcome = with_mapping(is_recent, async move |file, programs, host| {
            let _direct = programs[0].open("file", flags(AccessMode::WriteOnly)).await?;
            for round in 0..32 {
                file.store(0, &[round]).await.unwrap();
                if round & 1 == 0 {
                    file.fsync().await?;
                }
                if round & 2 == 0 {
                    file.write(1, vec![round]).await?;
                }
                if round & 4 == 0 {
                    file.store(2, &[round]).await.unwrap();
                }
                cause.drop_first_page(programs, round.into()).await;
                file.store(3, &[round]).await.unwrap();
                host.sleep(Duration::from_secs(u64::from(round & 8))).await;
            }
            file.fsync().await
        });
        assert_eq!(outcome, Ok(31), "{cause:?}, is_recent {is_recent}");
    }
}
