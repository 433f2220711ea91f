//! Times encoding, checking and rebuilding a full stripe of 8+2, and one of 12+4, on one core.

use std::hint::black_box;
use std::time::Instant;

use larkfs_base::{Bytes, Layout, MIB, Rope, Segment};
use larkfs_stripe::{Blocks, encode, rebuild};

fn time<T>(what: &str, bytes: usize, work: impl Fn() -> T) {
    const ROUNDS: usize = 200;
    let began = Instant::now();
    (0..ROUNDS).for_each(|_| drop(black_box(work())));
    println!("{what}: {:.1} GB/s", (bytes * ROUNDS) as f64 / began.elapsed().as_secs_f64() / 1e9);
}

fn main() {
    [Layout::new(0x3ff, 0), Layout::wide(0xffff, 0)].into_iter().flatten().for_each(time_stripe);
}

fn time_stripe(layout: Layout) {
    println!("{}+{}", layout.data_fragments(), layout.parity_fragments());
    let data: Rope = (0..8).map(|piece| Bytes::from(vec![piece + 1; MIB])).collect();
    let (id, shard, group) = Default::default();
    let segment = Segment { id, shard, group, layout, len: data.len() as u32 };
    let all = encode(segment, &data);
    let body = all[0].clone().into_body();
    time("encode with checksums, of data", 8 * MIB, || encode(segment, &data));
    time("check", all[0].fragment().bytes(), || Blocks::from_body(all[0].fragment(), all[0].range(), &body));
    time("rebuild with no parity to spare, of output", all[0].fragment().bytes(), || {
        rebuild(all[0].fragment(), &all[layout.parity_fragments()..])
    });
}
