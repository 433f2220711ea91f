//! `larkfs-lab sim`: whole clusters under seeded faults.

use std::io::{IsTerminal, stderr};
use std::num::NonZero;
use std::thread;
use std::time::Duration;

use anyhow::{Result, ensure};
use larkfs_sim::{Harm, Routine, Scenario, Tally, Verdict, run_seeds};

const VIOLATIONS_SHOWN: usize = 3;

#[derive(clap::Args)]
#[command(after_help = "Set LARKFS_LOG=debug to see the nodes' logs in simulated time, or \
                        LARKFS_LOG=debug,history=trace to see the clients' calls among them.")]
pub struct Sim {
    /// The first seed
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// How many seeds to run
    #[arg(long, default_value_t = 1)]
    runs: usize,
    /// Cores to use [default: all]
    #[arg(long)]
    threads: Option<NonZero<usize>>,
    /// Use only these faults, instead of each seed's own
    #[arg(long, value_delimiter = ',', value_parser = parse_harm)]
    faults: Vec<Harm>,
    /// Begin with this many nodes, instead of each seed's own 5 to 9
    #[arg(long, value_parser = clap::value_parser!(u8).range(3..))]
    nodes: Option<u8>,
    // The switches from here to `fuzz` each aim a run at one kind of trouble. They are off so that a seed
    // alone keeps its history, and because several exclude one another. Turn one on after a change to what it
    // strikes, and all in turn for a long sweep (journal/checking.md). Their gain is the bugs that they find,
    // and no rate was measured unless one is given. This one found B1, in journal/bugs.
    /// Put them in this many zones, and at the end take a whole zone down instead of two nodes. Among fewer than six, one that holds too much returns after a minute
    #[arg(long, default_value_t = 0)]
    zones: usize,
    // With `--heavy`, 13 of 200 such seeds showed journal/bugs/B4-repair-never-ended.md.
    /// Skip the seeds whose disks are roomy
    #[arg(long)]
    cramped: bool,
    // With `--cramped`, about one seed in eighty had a save of over 5 s (journal/overfull-disks.md).
    /// Strike once, late and for this long, and hold the other nodes' calls to 5 s
    #[arg(long, value_name = "SECONDS", conflicts_with = "faults")]
    lone_fault: Option<u64>,
    // It tests journal/sick-machines.md, and found H18 together with `--stragglers`.
    /// Make the lone fault a sick machine, or else add one to each seed's faults
    #[arg(long, conflicts_with = "faults")]
    sick: bool,
    // On three nodes, it found a bug in 4 seeds of 600 (journal/old-disks.md).
    /// Hold up one message in 500 for up to this long, and all behind it on its connection
    #[arg(long, value_name = "MILLISECONDS", conflicts_with = "lone_fault")]
    stragglers: Option<u64>,
    // It found a replica that never had room for its snapshot (journal/overfull-disks.md).
    /// Add a user who overwrites files of very many pieces, and lists files with very many attributes
    #[arg(long, conflicts_with = "fuzz")]
    heavy: bool,
    // It caught a planted bug in 17 of 24 seeds (journal/bugs/L16-drain-and-forget.md).
    /// Drain a node amid the faults, and wipe its disk as soon as the drain is over
    #[arg(long, conflicts_with_all = ["fuzz", "lone_fault"])]
    retire: bool,
    // Two of its first 600 seeds lost a file (journal/disasters.md).
    /// Back the machines up in turn amid the faults. Then restore several at once, or lose the council, and run accept-loss
    #[arg(long, conflicts_with_all = ["fuzz", "lone_fault", "cramped", "heavy"])]
    disaster: bool,
    // It is off because it takes the place of the faults. Turn it on after changing the council (journal/turns.md).
    /// Switch machines off on purpose: night (with twice as many caches as --nodes), waves or stampede
    #[arg(long, value_parser = parse_routine, conflicts_with_all = ["faults", "lone_fault", "sick", "stragglers", "retire", "disaster", "fuzz", "heavy", "snapshots"])]
    routine: Option<Routine>,
    // It is off because reading whole snapshots makes a seed slower (journal/snapshots.md). Turn it on after
    // changing a shard or a manager.
    /// Take, read and drop snapshots amid the faults, and check them
    #[arg(long)]
    snapshots: bool,
    // It judges no answers. 1,000 seeds found nothing (journal/model.md), and a later one found a panic.
    /// Mangle messages, and check only that no node panics
    #[arg(long)]
    fuzz: bool,
    // It is off because a client by itself must keep stricter promises (journal/new-mount-in-the-simulator.md).
    /// Run the whole mount, under a model of Linux and its caches
    #[arg(long)]
    kernel: bool,
    /// Stop once this many seeds have failed
    #[arg(long, default_value_t = 20)]
    failures: usize,
}

fn parse_harm(name: &str) -> Result<Harm, String> {
    let all = [&Harm::ALL[..], &Harm::SICKNESSES, &[Harm::BadPaths]].concat();
    let found = all.iter().copied().find(|harm| format!("{harm:?}").eq_ignore_ascii_case(name));
    found.ok_or_else(|| format!("the faults are {all:?}"))
}

fn parse_routine(name: &str) -> Result<Routine, String> {
    let found = Routine::ALL.into_iter().find(|routine| format!("{routine:?}").eq_ignore_ascii_case(name));
    found.ok_or_else(|| format!("the routines are {:?}", Routine::ALL))
}

impl Sim {
    pub fn run(&self) -> Result<()> {
        let seeds = (self.seed..=u64::MAX).filter(|&seed| !self.cramped || Scenario::draw(seed).cramped);
        let scenarios = seeds.take(self.runs).map(|seed| {
            let mut drawn =
                Scenario { fuzzed: self.fuzz, heavy: self.heavy, zones: self.zones, ..Scenario::draw(seed) };
            drawn.snapshots = self.snapshots;
            drawn.kernel = self.kernel;
            let drawn = if self.retire { drawn.with_retirement() } else { drawn };
            let drawn = if self.disaster { drawn.with_disaster() } else { drawn };
            let late = self.stragglers.map(Duration::from_millis);
            let drawn = late.into_iter().fold(drawn, Scenario::with_stragglers);
            let struck = match self.lone_fault {
                Some(seconds) if self.sick => drawn.with_lone_sickness(Duration::from_secs(seconds)),
                None if self.sick => drawn.with_added_sickness(),
                Some(seconds) => drawn.with_lone_fault(Duration::from_secs(seconds)),
                None if self.faults.is_empty() => drawn,
                None => drawn.with_harms(&self.faults),
            };
            let sized =
                self.nodes.into_iter().fold(struck, |scenario, nodes| scenario.with_nodes(nodes.into()));
            self.routine.into_iter().fold(sized, Scenario::with_routine)
        });
        let threads = self.threads.or(thread::available_parallelism().ok()).map_or(1, NonZero::get);
        let tally = run_seeds(scenarios, threads, |scenario, verdict, tally| {
            self.show(scenario, verdict, tally);
            tally.failed_seeds.len() < self.failures
        });
        println!("\nReached:");
        tally.counts.iter().for_each(|(name, count)| println!("  {name:40} {count:>15}"));
        println!("Answers checked:");
        tally
            .checked
            .iter()
            .for_each(|(promise, count)| println!("  {:40} {count:>15}", format!("{promise:?}")));
        println!("{} runs, {} with violations", tally.runs, tally.failed_seeds.len());
        ensure!(tally.failed_seeds.is_empty(), "these seeds broke a promise: {:?}", tally.failed_seeds);
        Ok(())
    }

    fn show(&self, scenario: &Scenario, verdict: &Verdict, tally: &Tally) {
        let violations = &verdict.report.violations;
        if self.runs == 1 {
            println!("{scenario:?}\ndigest {:016x}", verdict.digest);
        } else if stderr().is_terminal() {
            eprint!("{} of {}\r", tally.runs, self.runs);
        }
        if !violations.is_empty() {
            let cramped = if scenario.cramped { ", cramped" } else { "" };
            let disaster = scenario.disaster.map(|it| format!(", {it:?}")).unwrap_or_default();
            println!(
                "seed {}: {} nodes{cramped}{disaster}, {:?}",
                scenario.seed, scenario.plan.nodes, scenario.harms
            );
            violations.iter().take(VIOLATIONS_SHOWN).for_each(|violation| println!("  {violation}"));
        }
    }
}
