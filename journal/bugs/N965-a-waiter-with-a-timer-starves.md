# N965: a waiter with a fast timer never gets a place in the line

Found by an independent test of the line of waiters, which brought it in. **It is open.** Before the line, locks were unfair to everybody.

## How it showed
Four programs took turns at an `flock`. One had a timer of 0.1 ms, with `SA_RESTART`. It got one turn in 12 s, once the others had ended with about 40 each. With 3 ms on a loaded host it waited 5 to 6 s.
A profiler's 1 to 10 ms should be enough on a real network, which was not tried.

## Cause
This is from reading `lock_in_turn`, in `fs/locks/waits.rs`. The signal comes before the first refusal, so `await_turn` is never polled, and the waiter never joins the line. Its restarted call has no number, so it loses to every offer.

## What might cure it
The manager could give a place to any request `in_turn` that it refuses, and keep that for a moment after a signal. That has not been tried, for lack of time.

## Test
`crowds/waiter_with_a_timer_starves.py`, which is expected to fail. It counts turns, and not seconds.
