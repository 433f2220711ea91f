# The new mount's waits that run out

## The problem
A call can hold a lock of its kernel while it waits for a token, and a recall can need that lock. Many waits break such circles by going on after a while, so that load or a stall can become a wrong answer.
This lists the timers of `protocol/vfs` and `protocol/fs` by what follows when they run out. It comes from a search for timeouts and a reading, and only the rows that name a test were forced.

## Cured
| Wait | Now |
|---|---|
| An `open` for reading, for a higher size, one try (`prepare_pages`) | It goes on waiting (`steps.rs`). |
| A mover's turn, 30 s | It goes on waiting (`long_waits.rs`). |
| The revocation of a loan, 500 ms | It goes on waiting, unless the errand is asleep on a lock, and so has taken its answer in (`long_waits.rs`). |
| `df`, for the first sum of the disks, 5 s (`until_space_is_known`) | The call fails ([K26](bugs/K26-df-shows-an-empty-cluster.md)). |
| For held-back write-backs, 2 s (`collect_write_backs`), and for witnesses, 250 ms | Both go on waiting ([limits-of-mappings.md](limits-of-mappings.md#waits)). |
| A stop, for the keeper's sweep, 5 s | The lease is not given back ([sweep-times.md](sweep-times.md)). |
| For the rest of a cached append, 250 ms to 4 s (`finish_append`) | It waits 10 s, and then the call returns a short count ([N155](bugs/N155-a-stall-tears-an-append.md), `steps.rs`). |
| For the caller of a hole that has raised the size, 250 ms (`await_growth_by_hole`) | A `stat` or a `read` goes on waiting. The limit was for an `lseek`, which has the inode's lock, and now does not wait at all (`holes.rs` in `lab/kernel`). |
| For the size to rise before a lengthening is answered, 2 s (`lengthen_first`) | It goes on waiting, unless a drop may be waiting for a dirty page and so for this answer. For that case, the size first rises over other machines' saves while the call can still fail, and it gives `EINTR` after 2 s. No test forces that failure, and the test of a lengthening across a lapse passes without that step too. |
| For the drop of the last page in `truncate`, 250 ms | It goes on waiting (`holes.rs`). A page that may be dirty gets 20 ms, as before: it cannot go until the answer, and Linux then clears it in a pipe as on a local disk ([W25](../docs/limits.md)). |
| For the caller of a `chmod`, `link` or `open`, 250 ms or 10 s (`await_taking`) | It goes on waiting for the stamp of that answer ([inode-lock.md](inode-lock.md)). |
| A save, for a stalled thread on another machine, 2 to 60 s (`reach_for_save`) | It goes on waiting (`steps.rs`). |
| A recall and a commit, for the rest of a write in place (`Vfs::pause`, `await_piece`) | They wait as for an append (`turns.rs`). |
| `stat`, for the kernel's size, 10 s (`reach_for_stat`) | It shows the kernel's size, since the save that has changed it has not returned. After an absence it fails. |
| Another machine's truncation, for the calls here that may go by the old size, 20 ms (`await_former_ends`, and `lower_later`, which did not wait) | It goes on waiting, unless the lock's holder may be waiting too (`await_lock`, `ends.rs`). The first search missed this one. A starved errand then made a write fail with `EINTR` after the truncation had returned, which CI met once in `unseen_write_after_a_truncation.py`. Curing the 20 ms alone was not enough: with stalls of up to 600 ms, most seeds still failed. A lengthening keeps the 20 ms, since a stalled append must hold up no other machine (`appends.rs`); a write that meets it is within the limit W18. |
| `lower_before_append`, `lower_amid_write` and `regain_token` | They go on waiting. A pause ends after 4 s, so that programs can be killed, and a fill may then be refused. |

## Still going on with the work undone
In each, whoever is waited for may be waiting for this very answer, or for ever. Failing the call would give programs errors with no fault.

| Wait | What can follow |
|---|---|
| `reach_for_save`, 3 s for which a call here waits for the file's token | [K52](bugs/K52-a-save-returns-before-a-size-is-known.md#it-is-open-again), which is open. |
| `pause_under_token`, 250 ms beside a stuck fill or write-back | A cached write that stands still is seen and then not, as in N177. |
| `await_following`, 100 ms beside a move here, if one mover has been away | `getcwd` is old after the `rename` has returned (W13). Both changes have been made, so neither can fail, and each kernel keeps the locks that the other's move needs until it is answered. |
| `await_holders` and `Padding::evict`, a second together | A stalled reader gets padding for contents. It is [a limit](limits-of-mappings.md#waits), W15. |
| `make_way`, 250 ms | Dirty pages show old bytes after another machine's `munmap` or truncation. That is [W2](bugs/W2-old-pages-and-sizes-on-a-healthy-node.md#it-is-open-again), which is open. |

## Harmless
| Wait | Why |
|---|---|
| `syncfs`, `await_before_retry`, the wait for the first shards | The call fails. |
| `watch`, `secure_lock`, `stuck_cut`, `refresh_sparing_pages` | The settling is reported as failed, or is looked at again. |
| `renew_owner` | It goes on to wait for the rights alone. |
| `SEEK_HOLE`'s wait for a commit | A hole may be called data. |
| The wait for an overtaken grant | It only makes turns fairer. |
