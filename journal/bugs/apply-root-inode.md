# A worker took its own root for the committer's

**Found by** the project's own notes.

**Symptom.** A worker without the mount point refused a committed `apply` job whose output had `_SUCCESS`.

**Cause.** It took the output for deleted if the deepest existing directory had the inode number of an ancestor, and all roots of ext4 have the same.

**Fix.** The root of a local file system no longer counts. Another directory with an equal number, as on cloned disks, still does.

**Test.** `test_committed_job_waits_on_worker_whose_root_has_the_inode_number_of_the_committer`.

**Cost.** If all directories below such a root are deleted, the exporter waits until the output has a file.
