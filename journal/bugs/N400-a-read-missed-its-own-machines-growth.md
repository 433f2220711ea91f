# N400: a read missed a growth of its own machine that another had read

Found by `larkfs-lab sim --kernel --seed 4112037` at `4048c2be`, one of 40 new seeds with the model of Linux. It broke P5.

**Cause.** Linux raises its size only as a `write` returns. A write that has been committed may return much later: here it waited two seconds to tell a dead machine of the new size. Other machines read the new bytes meanwhile, while a `read` on the writer's machine stopped at the old end.
A forced test then showed that no death is needed. A thread that stands still between the answer and its return is enough.

**Fix.** A `read` already waited for the kernel's size if that might lack other machines' saves. It now also waits if its machine has given up the Write token, which it must do before any other can read those bytes.

**Cost.** The first `read` after a growth and the token's return looks at the kernel's size once. A `stat` on the writer's machine still shows the old size until the write returns.

**Tests:** `a_growth_that_another_machine_has_read_is_read_on_its_writers_machine_too` and `so_it_is_at_whichever_step_its_call_stands_still`, in `lab/kernel`. Both fail without the fix.
