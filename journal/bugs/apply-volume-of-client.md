# `apply` succeeded on the disk of a worker without the volume

**Found by** an independent tester (`k32_apply_on_unmounted_output`).

**Symptom.** The only live worker lacked the output's mount, which the client had. The job succeeded, and the volume had no decisions.

**Cause.** The submission asked only workers for the volume.

**Fix.** The command sends its own volume as `?output_volume=`, outside the request that the request id identifies. The acceptor records it if it is deeper than each worker's,
unless the acceptor exports it. The job then waits for a worker with that mount.

**Test.** `test_acceptor_learns_of_the_mount_from_the_client`.

**Cost.** An output path that is on a separate volume on the client, and on an unrelated local directory on the workers, now waits instead of being written there.
