//! The studio's peak on whole simulated nodes: of every 12, 8 load packs of uneven files while 3 save scenes.

use std::cell::RefCell;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use larkfs_base::{Bytes, Ino, KIB, MIB};
use larkfs_client::{Access, Client, Lookup};
use larkfs_host::Host;
use larkfs_world::Weather;

use crate::cluster::{Workstation, cluster_with_caches, noise, save};

const FILES_PER_PACK: usize = 16;
const TILE_BYTES: usize = 8 * KIB;
/// What a call through the kernel costs a program, whatever its size.
const CALL_TIME: Duration = Duration::from_micros(60);

/// The shape of one run.
struct Peak {
    seed: u64,
    nodes: usize,
    megabits: u64,
    round_trip: Duration,
    scene_bytes: usize,
    pack_bytes: usize,
    packs: usize,
    packs_per_reader: usize,
}

/// A directory of textures, with their contents.
#[derive(Clone)]
struct Pack {
    dir: Ino,
    files: Vec<Bytes>,
}

impl Pack {
    /// The largest file is about eight times the smallest.
    fn publish(publishers: &[Workstation], name: &str, bytes: usize, random: &mut fastrand::Rng) -> Pack {
        let dir = publishers[0].mkdir(Ino::ROOT, name);
        let weights = [(); FILES_PER_PACK].map(|()| 8f64.powf(random.f64()));
        let scale = bytes as f64 / weights.iter().sum::<f64>();
        let files = Vec::from(weights.map(|weight| noise(random.u64(..), (weight * scale) as usize)));
        for ((number, contents), publisher) in files.iter().enumerate().zip(publishers.iter().cycle()) {
            publisher.save(dir, &format!("texture-{number}"), contents.clone());
        }
        Pack { dir, files }
    }
}

type Times = Rc<RefCell<Vec<Duration>>>;

/// The reads with which a program takes in all of a file: large ones, small ones, or short runs at random places.
fn calls(file: usize, len: usize, random: &mut fastrand::Rng) -> Vec<Range<usize>> {
    let cut = |run: Range<usize>, step| run.clone().step_by(step).map(move |at| at..run.end.min(at + step));
    match file % 4 {
        1 => cut(0..len, TILE_BYTES).collect(),
        3 => {
            let mut runs = Vec::new();
            while let start = runs.last().map_or(0, |run: &Range<usize>| run.end)
                && start < len
            {
                runs.push(start..len.min(start + TILE_BYTES * random.usize(1..=32)));
            }
            random.shuffle(&mut runs);
            runs.into_iter().flat_map(|run| cut(run, TILE_BYTES)).collect()
        }
        _ => cut(0..len, MIB).collect(),
    }
}

/// Reads the files whose numbers are in `order`.
async fn load(fs: &Client, host: &Host, pack: &Pack, order: &[usize], random: &mut fastrand::Rng) {
    for &number in order {
        let contents = &pack.files[number];
        let Ok(Lookup::Found(found)) = fs.lookup(pack.dir, format!("texture-{number}").as_bytes()).await
        else {
            panic!("texture {number} is missing")
        };
        let file = fs.open(found.stat.attr.ino, Access::Read).await.unwrap();
        for range in calls(number, contents.len(), random) {
            let read = fs.read(file, range.start as u64, range.len()).await.unwrap();
            let rest =
                read.pieces().iter().try_fold(&contents[range], |rest, piece| rest.strip_prefix(&piece[..]));
            assert!(rest.is_some_and(<[u8]>::is_empty), "texture {number} reads wrong");
            host.sleep(CALL_TIME).await;
        }
        fs.release(file);
    }
}

impl Peak {
    /// The 99th percentiles of a save and of a pack's load, each as a multiple of its time on the wire.
    fn run(&self) -> (f64, f64) {
        let (world, mut ws) = cluster_with_caches(self.seed, self.nodes, 4 << 30, 256 * MIB);
        let mut random = world.random();
        random.shuffle(&mut ws);
        let (readers, others) = ws.split_at(self.nodes * 2 / 3);
        let publish = |pack| Pack::publish(others, &format!("pack-{pack}"), self.pack_bytes, &mut random);
        let packs: Vec<Pack> = (0..self.packs).map(publish).collect();
        world.set_weather(Weather { latency: self.round_trip / 2, ..Weather::default() });
        ws.iter().for_each(|it| it.computer.set_link_rate(Some(self.megabits * 1_000_000)));

        let (saves, loads) = (Times::default(), Times::default());
        for (number, writer) in others[..self.nodes / 4].iter().enumerate() {
            let dir = ws[self.nodes - 1].mkdir(Ino::ROOT, &format!("artist-{number}"));
            let (fs, host, saves) = (writer.node.client(), writer.computer.host(), saves.clone());
            let scene = noise(0, self.scene_bytes);
            writer.computer.spawn(async move {
                for version in 0.. {
                    let began = host.now();
                    save(&fs, dir, &format!("scene-{version}"), scene.clone()).await;
                    saves.borrow_mut().push(host.now() - began);
                    let _none_yet = fs.unlink(dir, format!("scene-{}", version - 1).as_bytes()).await;
                }
            });
        }
        for reader in readers {
            // All begin with the first pack, and prefer the earlier ones after that.
            let mut order: Vec<(Pack, u32)> = packs.iter().cloned().zip(0..).collect();
            order.sort_by_cached_key(|&(_, rank)| (-random.f64().ln() * f64::from(rank) * 1e6) as u64);
            order.truncate(self.packs_per_reader);
            let (fs, host, loads) = (reader.node.client(), reader.computer.host(), loads.clone());
            let mut random = random.fork();
            reader.computer.spawn(async move {
                for (pack, _) in order {
                    let began = host.now();
                    load(&fs, &host, &pack, &Vec::from_iter(0..FILES_PER_PACK), &mut random).await;
                    loads.borrow_mut().push(host.now() - began);
                }
            });
        }
        let is_over = || loads.borrow().len() == readers.len() * self.packs_per_reader;
        assert!(world.run_until(Duration::from_secs(120), is_over));
        let to_wire = |what: &str, times: Times, bytes: usize| {
            let (mut times, wire) = (times.take(), Duration::from_micros(bytes as u64 * 8 / self.megabits));
            times.sort();
            let [median, p99] =
                [50, 99].map(|percent| times[times.len() * percent / 100].div_duration_f64(wire));
            print!("{what} median {median:.2} p99 {p99:.2}; ");
            p99
        };
        (to_wire("save", saves, self.scene_bytes * 5 / 4), to_wire("pack", loads, self.pack_bytes))
    }
}

const TWO_DOZEN: Peak = Peak {
    seed: 1,
    nodes: 24,
    megabits: 200,
    round_trip: Duration::from_millis(2),
    scene_bytes: 8_000_000,
    pack_bytes: 64_000_000,
    packs: 4,
    packs_per_reader: 2,
};

#[test]
fn the_peak_stays_near_wire_time_with_a_round_trip_of_two_milliseconds() {
    let (save, pack) = TWO_DOZEN.run();
    assert!(save <= 1.5 && pack <= 1.8);
}

#[test]
#[ignore = "a measurement of some minutes"]
fn the_peak_at_several_sizes() {
    for nodes in [12, 24, 48, 96] {
        Peak { nodes, packs: 10, packs_per_reader: 3, ..TWO_DOZEN }.run();
        println!("{nodes} nodes");
    }
}

#[test]
fn a_lone_reader_keeps_its_link_busy_however_each_file_is_read() {
    const PACK_BYTES: usize = 200_000_000;
    let (world, ws) = cluster_with_caches(2, 12, 1 << 30, 256 * MIB);
    let pack = Pack::publish(&ws[2..], "pack", PACK_BYTES, &mut world.random());
    world.set_weather(Weather { latency: Duration::from_millis(1), ..Weather::default() });
    ws.iter().for_each(|it| it.computer.set_link_rate(Some(1_000_000_000)));
    // The next file can be guessed only in the first order.
    for (reader, stride, limit) in [(&ws[0], 1, 1.15), (&ws[1], 5, 1.8)] {
        let order = Vec::from_iter((0..FILES_PER_PACK).map(|turn| turn * stride % FILES_PER_PACK));
        let (pack, host, mut random, began) =
            (pack.clone(), reader.computer.host(), world.random(), world.now());
        reader.run(async move |fs| load(&fs, &host, &pack, &order, &mut random).await);
        let to_wire = (world.now() - began).div_duration_f64(Duration::from_nanos(8 * PACK_BYTES as u64));
        println!("{to_wire:.2} times wire time with a stride of {stride}");
        assert!(to_wire <= limit);
    }
}
