# N983: a restart marked every file that was open with `O_RDWR`

Found by the drill `disks_that_are_damaged_old_empty_or_gone`, once, with the seed 6479987929298704650.

**How it showed.** A node wrote a draft through `O_RDWR`, renamed it, kept it open and crashed. Another machine moved the file with success. The node came back, and died again 3 s later. The next move gave `EIO`, although no program had touched the file.

**Wrong guess.** We first read the record as one crash, and asked why the `rename` had not cleared the mark. It had. The drill's outage begins when the disk is copied, which is some seconds before the kill.

**Cause.** A new node took every inherited file to have pages in the kernel, and so marked each one that a program could store to. The second death made that mark a loss.

**Fix.** A mark comes before the first page that could be stored to, and the former node's note says whether there was one. With no mark and no unsaved write, the new node begins with no pages too (`fs/client/restart.rs`). It costs nothing, and the checker is unchanged.

**Tests.** `a_file_that_had_no_pages_is_not_marked_by_the_next_node` in the model's `adoptions.rs` failed before. Its neighbour holds that a file which either node has read is still marked.
