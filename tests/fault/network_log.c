// An LD_PRELOAD library that makes standard error look like a regular file on NFS. A full pipe is then a hung mount.
#define _GNU_SOURCE
#include <linux/magic.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/vfs.h>
#include <unistd.h>

int fstat(int descriptor, struct stat* status) {
  const int result = (int)syscall(SYS_fstat, descriptor, status);
  if (result == 0 && descriptor == STDERR_FILENO) status->st_mode = S_IFREG | S_IRUSR | S_IWUSR;
  return result;
}

// Programs that are built for glibc 2.32 or earlier call this instead.
int __fxstat(int version, int descriptor, struct stat* status) {
  (void)version;
  return fstat(descriptor, status);
}

int statfs(const char* path, struct statfs* status) {
  const int result = (int)syscall(SYS_statfs, path, status);
  if (result == 0 && strcmp(path, "/proc/self/fd/2") == 0) status->f_type = NFS_SUPER_MAGIC;
  return result;
}
