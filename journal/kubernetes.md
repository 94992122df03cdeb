# The image, the chart and the default disk limit

## The image

`crane append` writes a Docker archive, but `crane mutate`, which sets the user and entry point, needs a registry, and conda-forge had no umoci. An OCI layout is one
tar file and three JSON documents, so `scripts/build_image.py` writes it, and crane only checks it. glibc comes from the compiler's sysroot, so that nothing is pulled and the
image does not depend on the build machine. The cost is that glibc gets only that package's updates.

## The chart

Workers advertise their pod's address, not a DNS name: they find each other through the store, and a restarted worker claims its blocks whatever its address.
The kubelet's default for `fsGroup` makes all directories of a volume group-writable at each start, after which a worker would refuse its own block directory. That was found
by reading, since no kubelet ran; the chart sets `OnRootMismatch`.

Group-readable credentials are accepted only if root owns them, as PostgreSQL does for its key. Accepting any would let a copy under umask 027 leak to a shared group.

## The default disk limit

Each worker took half of the space that was free at its start, so two workers could fill a file system. On tmpfs, one benchmark's workers put 55 GB of spill files in the memory of a 125 GB machine.

| Option | Verdict |
|---|---|
| Divide by the workers that one command starts | Misses separately started workers |
| Half of (own use + free space), measured at each write | N workers take N/(N+1) |
| Sum the use of all workers | Spill files are unlinked and the directories differ, so it needs a registry |
| No cache on tmpfs | `prepare` would store nothing there |
| Leave free what the limit leaves at the start | Chosen: workers that start together have the same reserve, without communicating |

On tmpfs, the space counts as at most the quarter of memory that the default memory limit leaves. Three workers on a 32 MiB file system now stop near 16 MiB together.
The costs: other programs' files also use up the share until the worker restarts, and a worker that starts after others have filled theirs takes half of the rest.
