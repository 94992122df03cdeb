// Models an NFS client for the file CACHED_PATH: stat returns the attributes that its first call saw, and only a
// descriptor gives the current ones.
#define _GNU_SOURCE
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static int get_attributes(const char* path, struct stat* status) {
  static struct stat cached_status;
  if (strcmp(path, getenv("CACHED_PATH")) != 0) return syscall(SYS_stat, path, status);
  if (cached_status.st_ino == 0 && syscall(SYS_stat, path, &cached_status) != 0) return -1;
  *status = cached_status;
  return 0;
}

// Programs call one of these, depending on the glibc that they were built with.
int __xstat(int version, const char* path, struct stat* status) { return get_attributes(path, status); }

int stat_function(const char* path, struct stat* status) __asm__("stat");
int stat_function(const char* path, struct stat* status) { return get_attributes(path, status); }
