//! Marks that an earlier release has stored.

use larkfs_meta::Marking;

use super::*;

#[test]
fn a_mark_of_level_4_holds_its_file_back_until_that_is_emptied() {
    let of_a_crashed_writer = [1, ALICE.node.0 as u8, 1, 1, 0, 0, 0];
    for record in [&of_a_crashed_writer[..], &[0, 1, 0, 0]] {
        let (mut shard, returned) = (Shard::new(), LeaseId { epoch: 9, ..ALICE });
        let file = shard.add(Kind::File, Ino::ROOT);
        shard.0.insert([&b"W"[..], &file.0.to_be_bytes()].concat().into(), Bytes::copy_from_slice(record));
        shard.change(|draft| draft.set_presence(returned, Presence::OnRoll));
        for marking in [Marking::Set(None), Marking::Clear] {
            assert_eq!(State(&shard).check_is_whole(file), Err(Refusal::WritesLost));
            shard.try_change(|draft| draft.commit_writes(file, &[Write::GrowTo(1)], NOW)).unwrap();
            shard.try_change(|draft| draft.mark(file, returned, 9, marking)).unwrap();
        }
        assert_eq!(State(&shard).check_is_whole(file), Err(Refusal::WritesLost));
        let empty = SetAttr { size: Some(0), ..SetAttr::default() };
        shard.try_change(|draft| draft.set_attr(file, &empty)).unwrap();
        assert_eq!(State(&shard).check_is_whole(file), Ok(()));
    }
}
