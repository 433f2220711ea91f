# W45: `accept-loss` said "no loss" when it could not check the files

**Found by** a tester of the fix for W38, after a tester of the operator's tools had suspected it from the code.

**How it showed.** Amid three restarts, `accept-loss --yes` said that it could not name the files, and then "there is no loss to accept". It exited with 0, although 286 files were lost.

**Cause.** The last line and the exit status went by the cluster's health, and not by whether the walk of the tree had succeeded.

**Fix.** A run whose walk has failed exits with 2, and says that it is not known whether any file is lost (`larkfs/src/commands/loss.rs`).

**Test.** `a_run_that_could_not_check_the_files_does_not_pass_for_one_that_found_no_loss` checks the status and the words.

**Cost.** None is known.

**On real nodes,** another tester paused three machines of five during the walk. The command exited with 0 in three runs of three without the fix, and with 2 in one run with it.
