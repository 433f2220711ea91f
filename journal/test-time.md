# How long `make test` takes

## The problem
It took 24 minutes on 32 cores, and should take under 20. No test may go, and those that wait on real clocks must get no more load.

| Part | Time | What it waited for |
|---|---|---|
| Lint and build | 3.7 min | The compiler |
| Simulations | 5 to 8 min | The test of a thousand nodes. It came late in its suite, and then shared the cores with six suites of 32 threads each. |
| Real clusters | 11 min | `operations` (625 s) and `check` (420 s), which each use one small cluster at a time, and the fixed cases (591 s), twenty at once |
| Cases that load the host | 2 min | The longest case |

Each test of the largest simulated suites was then run by itself. They need 45 minutes of processor in all, or 85 s on 32 cores. The thousand nodes take 270 s of that, and the next longest test 137 s.

## The choice
- The test of a thousand nodes begins first, and the longest suites next. The second stage does not wait for it, since it takes only one core.
- The other simulations run at idle priority. They give the same result however slowly they run. The unit tests do not: one lends an ordinary thread priority, and failed when it began as an idle one.
- So `operations` can begin with them. Linux takes a core that runs only such work for a free one, and the simulations use no disk.

The second stage has as many clusters at once as it had. The price is that a failed unit test, which is still shown at once, ends the run only when `operations` has ended. With under 16 cores, the stages do not overlap.

On a clean clone it then took 18 min 49 s: 4.2 minutes to lint and build, 4.2 for the simulations, 8.7 for real clusters and 1.8 for the last stage. The fixed cases are now the longest part.

## Not taken
| Option | Why not |
|---|---|
| Run all of the first two stages at once. | It would save most. But each of about 600 cases has one try, and idle priority shares out neither memory nor its bandwidth. |
| Run the tests of `operations` side by side. | They need a process each, since a child that one forks would flush another's files. And it is more load. |
| Run 24 cases at once. | It would save 100 s, and a case takes only about half a core ([open-bugs.md](open-bugs.md)). But it is more load, and was not needed. |
| Lint beside the build. | Cargo locks its directory, so that takes a second one. |

**A trap.** A shell has its background jobs ignore `SIGINT`, and their children inherit that. `scripts/test` undoes it, for the tests that interrupt a command.
