//! N694. A machine lists and `stat`s a directory in which others keep publishing and removing frames.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use larkfs_fs::Refusal;
use larkfs_kernel::Program;
use larkfs_vfs::{AccessMode, OpenFlags, RenameMode};
use larkfs_world::World;

use crate::cluster::{ARTIST, Workstation, cluster, flags};

/// Each way, for each end.
const LINK_DELAY: Duration = Duration::from_micros(500);
const FRAME_TIME: Duration = Duration::from_millis(30);
const FRAMES_KEPT: usize = 6;

/// The first machine manages the directory, the last browses it, and the others render.
struct Farm {
    world: World,
    stations: [Workstation; 5],
    frames: Rc<Cell<u64>>,
    is_idle: Rc<Cell<bool>>,
    /// To publish a frame, and remove an older one.
    longest_time: Rc<Cell<Duration>>,
}

async fn publish(program: &Program, path: &str) {
    let draft = format!("{path}.tmp");
    let file = program.create(&draft, flags(AccessMode::WriteOnly)).await.unwrap();
    file.write(0, vec![1; 100]).await.and(file.close().await).unwrap();
    program.rename(&draft, path, RenameMode::Replace).await.unwrap()
}

/// Returns how many of the names still had files.
async fn stat_all(program: &Program, dir: &str, names: Vec<String>) -> usize {
    let mut found = 0;
    for name in names {
        match program.stat(&format!("{dir}/{name}")).await {
            Ok(_) => found += 1,
            Err(error) => assert_eq!(error, Refusal::NotFound.into()),
        }
    }
    found
}

async fn browse(program: Program, dir: &str) -> usize {
    stat_all(&program, dir, program.list(dir).await.unwrap()).await
}

impl Farm {
    fn new(names: usize) -> Farm {
        Farm::after(names, |_| ())
    }

    /// `prelude` has the browser's machine, before the renders begin.
    fn after(names: usize, prelude: impl FnOnce(&Workstation)) -> Farm {
        let (world, stations) = cluster();
        stations[0].run(async |it| it.mkdir("frames").await.unwrap());
        for number in 0..names {
            stations[0].run(async move |it| publish(&it, &format!("frames/{number:04}")).await);
        }
        prelude(&stations[4]);
        let farm = Farm {
            world,
            stations,
            frames: Rc::default(),
            is_idle: Rc::default(),
            longest_time: Rc::default(),
        };
        farm.stations.iter().for_each(|it| it.computer.set_link_delay(LINK_DELAY));
        (1..4).for_each(|render| farm.start_render(render));
        farm.world.run_for(Duration::from_secs(2));
        farm
    }

    fn start_render(&self, render: usize) {
        let Workstation { computer, linux, .. } = &self.stations[render];
        let (program, host) = (linux.program(0), computer.host());
        let (frames, longest_time) = (self.frames.clone(), self.longest_time.clone());
        let is_idle = self.is_idle.clone();
        let path = move |number: usize| format!("frames/r{render}.{number}");
        computer.spawn(async move {
            for number in (0..).take_while(|_| !is_idle.get()) {
                let began = host.now();
                publish(&program, &path(number)).await;
                if let Some(old) = number.checked_sub(FRAMES_KEPT) {
                    program.unlink(&path(old)).await.unwrap();
                }
                frames.update(|count| count + 1);
                longest_time.update(|longest| longest.max(host.now() - began));
                host.sleep(host.jitter(FRAME_TIME)).await;
            }
        });
    }

    fn count(&self, station: usize, meter: &str) -> u64 {
        self.stations[station].computer.host().meters().count(meter)
    }

    /// The most questions that any of a few visits asks.
    fn questions<T: 'static>(&self, visit: impl AsyncFn(Program) -> T + Copy + 'static) -> u64 {
        let questions = [(); 3].map(|()| {
            let (before, began) = (self.count(4, "client_asks"), self.world.now());
            self.stations[4].run_as(ARTIST, visit);
            eprintln!("a visit took {:?}", self.world.now() - began);
            self.world.run_for(Duration::from_secs(1));
            eprintln!("asked {}", self.count(4, "client_asks") - before);
            self.count(4, "client_asks") - before
        });
        questions.into_iter().max().unwrap()
    }
}

#[test]
fn a_listing_asks_a_few_times_for_each_page_and_no_frame_recalls_anything() {
    for names in [100, 1000] {
        let farm = Farm::new(names);
        let (recalls, frames) = (farm.count(0, "manager_recalls"), farm.frames.get());
        let by_path = farm.questions(async move |it| assert!(browse(it, "frames").await >= names));
        let from_within = farm.questions(async |it| browse(it.chdir("frames").await.unwrap(), ".").await);
        assert!(by_path.max(from_within) <= 20, "{names} names: {by_path} and {from_within} questions");
        let (recalls, frames) = (farm.count(0, "manager_recalls") - recalls, farm.frames.get() - frames);
        assert!(frames > 200 && recalls == 0, "{names} names: {recalls} recalls for {frames} frames");
    }
}

#[test]
fn a_browser_that_goes_silent_holds_up_no_render() {
    let farm = Farm::new(100);
    let browser = &farm.stations[4];
    for millis in [3, 10, 20, 30, 60] {
        let program = browser.linux.program(ARTIST);
        let listing = browser.computer.spawn(browse(program, "frames"));
        farm.world.run_for(Duration::from_millis(millis));
        farm.world.isolate(&browser.computer);
        farm.world.run_for(Duration::from_secs(1));
        farm.world.heal();
        assert!(farm.world.run_until(Duration::from_secs(10), || listing.is_ready()));
    }
    assert!(farm.longest_time.get() < Duration::from_millis(300), "{:?}", farm.longest_time.get());
}

#[test]
fn nor_does_one_that_is_too_slow_for_its_lulls_hold_up_every_render() {
    let farm = Farm::new(100);
    let browser = &farm.stations[4];
    browser.run(async |it| {
        for name in &it.list("frames").await.unwrap()[..10] {
            it.stat(&format!("frames/{name}")).await.unwrap();
            it.sleep(Duration::from_millis(150)).await;
        }
    });
    assert_eq!(farm.count(4, "client_glances_given_up"), 1);
    farm.is_idle.set(true);
    farm.world.run_for(Duration::from_millis(200));
    // Nothing changes meanwhile, so these are a burst.
    (0..2).for_each(|_| _ = browser.run(async |it| browse(it, "frames").await));
    farm.world.isolate(&browser.computer);
    let began = farm.world.now();
    farm.stations[1].run(async |it| publish(&it, "frames/next").await);
    assert!(farm.world.now() - began < Duration::from_millis(300));
}

#[test]
fn one_that_never_rests_leaves_the_renders_most_of_their_time() {
    let farm = Farm::new(300);
    let frames_in_a_while = || {
        let before = farm.frames.get();
        farm.world.run_for(Duration::from_secs(3));
        farm.frames.get() - before
    };
    let (alone, Workstation { computer, linux, .. }) = (frames_in_a_while(), &farm.stations[4]);
    let program = linux.program(ARTIST);
    computer.spawn(async move {
        loop {
            browse(program.clone(), "frames").await;
        }
    });
    let beside = frames_in_a_while();
    assert!(beside > alone * 3 / 4, "{beside} frames, against {alone}");
}

#[test]
fn bare_names_or_a_look_at_one_file_hold_no_change_back() {
    let farm = Farm::new(100);
    farm.questions(async |it| it.list("frames").await.unwrap());
    farm.questions(async |it| stat_all(&it, "frames", it.list("frames").await.unwrap()[..1].to_vec()).await);
    assert_eq!(farm.count(0, "manager_lulls"), 0);
}

#[test]
fn a_program_that_opens_every_file_is_given_tokens() {
    let questions = Farm::new(300).questions(async |it| {
        for name in it.list("frames").await.unwrap().iter().filter(|it| !it.starts_with('r')) {
            it.open(&format!("frames/{name}"), OpenFlags::default()).await.unwrap().close().await.unwrap();
        }
    });
    assert!(questions <= 40, "{questions} questions");
}

#[test]
fn names_may_be_looked_at_in_any_order() {
    let questions = Farm::new(300).questions(async |it| {
        let mut names = it.list("frames").await.unwrap();
        fastrand::Rng::with_seed(1).shuffle(&mut names);
        stat_all(&it, "frames", names).await
    });
    assert!(questions <= 20, "{questions} questions");
}

#[test]
fn tokens_from_a_quiet_time_cost_no_questions() {
    let farm = Farm::after(300, |browser| {
        (0..3).for_each(|_| _ = browser.run(async |it| browse(it, "frames").await))
    });
    let questions = farm.questions(async |it| browse(it, "frames").await);
    assert!(questions <= 20, "{questions} questions");
}

/// Each of its two names is looked up, and the directory's attributes come with those answers.
#[test]
fn a_frame_asks_twice() {
    let farm = Farm::new(100);
    let asks = || (1..4).map(|render| farm.count(render, "client_asks")).sum::<u64>();
    let (asks_before, frames_before) = (asks(), farm.frames.get());
    farm.world.run_for(Duration::from_secs(3));
    let (asks, frames) = (asks() - asks_before, farm.frames.get() - frames_before);
    assert!(asks < frames * 9 / 4, "{asks} questions for {frames} frames");
}

#[test]
fn a_new_manager_gives_a_browser_no_tokens_before_it_has_seen_a_change() {
    let farm = Farm::new(100);
    farm.is_idle.set(true);
    farm.world.run_for(Duration::from_millis(200));
    farm.world.isolate(&farm.stations[0].computer);
    farm.world.run_for(Duration::from_secs(1));
    // One of them may be the new manager.
    let is_browsing = |station: &Workstation| {
        station.run(async |it| browse(it, "frames").await);
        station.node.fs().is_browsing(station.run(async |it| it.stat("frames").await.unwrap().ino))
    };
    assert!(farm.stations[3..].iter().any(is_browsing));
}

/// Otherwise late glances fill their manager's link, and so make each other later.
#[test]
fn a_glance_that_comes_late_brings_only_the_names_that_there_is_time_for() {
    const NAMES: u64 = 1000;
    let farm = Farm::new(NAMES as usize);
    farm.stations[4].computer.set_link_delay(Duration::from_millis(70));
    farm.stations[4].run(async |it| {
        for name in it.list("frames").await.unwrap() {
            stat_all(&it, "frames", vec![name]).await;
            it.sleep(Duration::from_millis(1)).await;
        }
    });
    let glanced = farm.count(4, "client_names_glanced");
    assert!((NAMES..2 * NAMES).contains(&glanced), "{glanced} names");
}
