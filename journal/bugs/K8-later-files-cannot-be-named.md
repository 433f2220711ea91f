# K8: `accept-loss` cannot name files that were made after the last copy of their directory

Found by a drill of the [recovery guide](../recovery-guide.md#the-four-files-that-vanished).

## Test
`a_file_that_was_made_after_the_last_copy_of_its_directory_is_kept_or_named` is expected to fail.

## Why it is a [limit](../restore-limits.md)
A name is stored only by its shard's replicas. Once all that had it are gone, the disks that are left are the same whatever the file was called, so no program can name it.
More copies of the names would only move the limit, which is already beyond the two losses that are promised. The command warns that such files may be missing.
