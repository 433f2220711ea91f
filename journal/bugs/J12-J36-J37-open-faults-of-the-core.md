# J12, J36, J37: three open faults of the core

**Found by** a reading of this journal, which admitted each, while the known issues had none of them. **No cure was built.** Each now has a row, and a test that is expected to fail.

| Id | Cause | What a cure needs | Test |
|---|---|---|---|
| J12 | A bit flips in a manager's memory, and the record [still decodes](K40-a-mangled-record-panics-nodes.md). The replicas store it under a sound checksum. | A checksum from the moment of planning would only narrow the time, since the bit may flip before that. A second node would have to plan each change again. | `a_record_that_is_spoilt_but_still_makes_sense_is_not_believed` |
| J36 | The database cannot go on after a failed write, so [a checkpoint that meets a full disk](N61-deleting-on-a-nearly-full-disk-ends-the-node.md) ends the node. A directory that is old or damaged [needs room](H6-nodes-that-do-not-start.md) for new metadata, and the old may be a last copy. | To open the database again beneath its readers; and a node that joins with no store for its replicas. | `a_node_with_an_old_directory_starts_on_a_full_disk`, for the second |
| J37 | A manager that dies over a request without a word looks like any outage, so its caller gives up only after about six. | Each request noted where it outlives the process, such as in the keeper's memory, and told at the next start. | `a_change_that_crashes_its_managers_without_a_word_is_given_up_after_two_of_them` |
