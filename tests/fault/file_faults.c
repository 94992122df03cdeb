// An LD_PRELOAD library that injects faults into a worker's operations on files and sockets.
//
// The symbolic link $FAULT_DIRECTORY/FAULT enables FAULT for the paths that match its target, a shell pattern. The
// first injection creates the link FAULT.injected, whose target is the process id.
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <fnmatch.h>
#include <limits.h>
#include <linux/aio_abi.h>
#include <signal.h>
#include <stdarg.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

enum Injection { kNone, kFirst, kRepeated };

static bool read_link(const char* path, char target[PATH_MAX]) {
  const ssize_t size = readlink(path, target, PATH_MAX - 1);
  if (size >= 0) target[size] = '\0';
  return size >= 0;
}

static enum Injection match_path(const char* fault, const char* path) {
  char link_path[PATH_MAX];
  char pattern[PATH_MAX];
  snprintf(link_path, PATH_MAX, "%s/%s", getenv("FAULT_DIRECTORY"), fault);
  if (!read_link(link_path, pattern) || fnmatch(pattern, path, 0) != 0) return kNone;
  char pid[16];
  snprintf(pid, sizeof(pid), "%d", getpid());
  snprintf(link_path, PATH_MAX, "%s/%s.injected", getenv("FAULT_DIRECTORY"), fault);
  return symlink(pid, link_path) == 0 ? kFirst : kRepeated;
}

static bool match_descriptor(const char* fault, int descriptor) {
  char link_path[32];
  char path[PATH_MAX];
  snprintf(link_path, sizeof(link_path), "/proc/self/fd/%d", descriptor);
  return read_link(link_path, path) && match_path(fault, path) != kNone;
}

static void block_while_enabled(const char* fault, int descriptor) {
  while (match_descriptor(fault, descriptor)) usleep(10000);
}

static int return_error(int error_number) {
  errno = error_number;
  return -1;
}

// Gives each write that matches "numbered_write" the next index among all processes, as the link write.INDEX. The
// pattern of "kill_after_write" applies to that index.
static void record_write(const char* path) {
  if (match_path("numbered_write", path) == kNone) return;
  char link_path[PATH_MAX];
  int index = 0;
  do {
    snprintf(link_path, PATH_MAX, "%s/write.%d", getenv("FAULT_DIRECTORY"), index++);
  } while (symlink(path, link_path) != 0 && errno == EEXIST);
  if (match_path("kill_after_write", strrchr(link_path, '.') + 1) == kFirst) raise(SIGKILL);
}

int rename(const char* source, const char* destination) {
  if (match_path("stop_before_unlink", destination) == kFirst) raise(SIGSTOP);  // It unlinks the destination.
  if (renameat(AT_FDCWD, source, AT_FDCWD, destination) != 0) return -1;
  record_write(destination);
  return 0;
}

int link(const char* source, const char* destination) {
  if (match_path("unsupported_link", destination) != kNone) return return_error(EPERM);
  if (match_path("stop_before_link", destination) == kFirst) raise(SIGSTOP);
  if (linkat(AT_FDCWD, source, AT_FDCWD, destination, 0) != 0) return -1;
  if (match_path("stop_after_link", destination) == kFirst) raise(SIGSTOP);
  record_write(destination);
  return 0;
}

// "cached_absence" imitates the negative cache of NFS: a file is visible only after its directory was opened.
int open(const char* path, int flags, ...) {
  static _Thread_local char opened_directory[PATH_MAX];
  va_list arguments;
  va_start(arguments, flags);
  const mode_t mode = (flags & O_CREAT) || (flags & O_TMPFILE) == O_TMPFILE ? va_arg(arguments, mode_t) : 0;
  va_end(arguments);
  const size_t size = strlen(opened_directory);
  const bool is_revalidated = strncmp(path, opened_directory, size) == 0 && strrchr(path, '/') == path + size;
  snprintf(opened_directory, PATH_MAX, "%s", flags & O_DIRECTORY ? path : "");
  if (!is_revalidated && match_path("cached_absence", path) != kNone) return return_error(ENOENT);
  if (match_path("disconnected_mount", path) != kNone) return return_error(ENOTCONN);
  if (match_path("forbidden_access", path) != kNone) return return_error(EPERM);
  return openat(AT_FDCWD, path, flags, mode);
}

int access(const char* path, int mode) {
  if (match_path("forbidden_access", path) != kNone) return return_error(EPERM);
  return syscall(SYS_faccessat, AT_FDCWD, path, mode);
}

int mkdir(const char* path, mode_t mode) {
  if (match_path("disconnected_mount", path) != kNone) return return_error(ENOTCONN);
  if (match_path("denied_access", path) != kNone) return return_error(EACCES);
  return syscall(SYS_mkdirat, AT_FDCWD, path, mode);
}

// The environment's libstdc++ calls this instead of stat.
int __xstat(int version, const char* path, struct stat* status) {
  return match_path("stale_status", path) != kNone ? return_error(ESTALE) : fstatat(AT_FDCWD, path, status, 0);
}

int unlink(const char* path) {
  if (match_path("stop_before_unlink", path) == kFirst) raise(SIGSTOP);
  return match_path("unlink_error", path) != kNone ? return_error(EIO) : unlinkat(AT_FDCWD, path, 0);
}

int fsync(int descriptor) {
  block_while_enabled("blocked_sync", descriptor);
  if (match_descriptor("unsupported_sync", descriptor)) return return_error(EINVAL);
  return match_descriptor("sync_error", descriptor) ? return_error(EIO) : syscall(SYS_fsync, descriptor);
}

ssize_t write(int descriptor, const void* buffer, size_t size) {
  if (match_descriptor("full_disk", descriptor)) return return_error(ENOSPC);
  return syscall(SYS_write, descriptor, buffer, size);
}

ssize_t pwrite(int descriptor, const void* buffer, size_t size, off_t offset) {
  if (match_descriptor("full_disk", descriptor)) return return_error(ENOSPC);
  if (match_descriptor("lost_write", descriptor)) return size;
  return syscall(SYS_pwrite64, descriptor, buffer, size, offset);
}

ssize_t pwritev(int descriptor, const struct iovec* parts, int count, off_t offset) {
  block_while_enabled("blocked_write", descriptor);
  ssize_t total_size = 0;
  for (int index = 0; index < count; ++index) {
    const ssize_t size = pwrite(descriptor, parts[index].iov_base, parts[index].iov_len, offset + total_size);
    if (size < 0) return size;
    total_size += size;
  }
  return total_size;
}

ssize_t read(int descriptor, void* buffer, size_t size) {
  if (match_descriptor("bad_sector", descriptor)) return return_error(EIO);
  return syscall(SYS_read, descriptor, buffer, size);
}

// Returns the offset from which to read, or -1 if the read fails with errno.
static off_t begin_read(int descriptor, off_t offset) {
  block_while_enabled("blocked_read", descriptor);
  if (match_descriptor("slow_read", descriptor)) usleep(200000);
  if (match_descriptor("crash_on_read", descriptor)) abort();
  if (match_descriptor("read_error", descriptor)) return return_error(EIO);
  // Longer than a worker withholds the rows that it has failed to read.
  if (match_descriptor("slow_read_error", descriptor)) return sleep(7), return_error(EIO);
  return offset > 0 && match_descriptor("misdirected_read", descriptor) ? 0 : offset;
}

static ssize_t end_read(int descriptor, void* buffer, ssize_t read_size) {
  if (read_size > 0 && match_descriptor("flipped_bit", descriptor)) ((char*)buffer)[read_size / 2] ^= 4;
  // The Parquet footer of a generated file stays valid.
  if (read_size > 0 && match_descriptor("flipped_column_name", descriptor)) {
    for (char* name; (name = memmem(buffer, read_size, "f0001", 5)) != NULL;) *name ^= 4;
  }
  return read_size;
}

ssize_t pread(int descriptor, void* buffer, size_t size, off_t offset) {
  offset = begin_read(descriptor, offset);
  return offset < 0 ? -1 : end_read(descriptor, buffer, syscall(SYS_pread64, descriptor, buffer, size, offset));
}

// Applies the faults of pread to a completed asynchronous read. "batched_read" only records that one has occurred.
static void inject_into_event(struct io_event* event) {
  const struct iocb* request = (const struct iocb*)event->obj;
  const int descriptor = request->aio_fildes;
  void* buffer = (void*)request->aio_buf;
  match_descriptor("batched_read", descriptor);
  const off_t offset = begin_read(descriptor, request->aio_offset);
  if (offset != request->aio_offset)
    event->res = offset < 0 ? -errno : syscall(SYS_pread64, descriptor, buffer, request->aio_nbytes, offset);
  end_read(descriptor, buffer, event->res);
}

// The C library has no functions for Linux's asynchronous I/O. "partial_submission" accepts half of the requests.
long syscall(long number, ...) {
  static long (*_Atomic next_syscall)(long, ...);
  if (!next_syscall) next_syscall = dlsym(RTLD_NEXT, "syscall");
  long values[6];
  va_list arguments;
  va_start(arguments, number);
  for (int index = 0; index < 6; ++index) values[index] = va_arg(arguments, long);
  va_end(arguments);
  if (number == SYS_io_submit && match_descriptor("partial_submission", (*(struct iocb**)values[2])->aio_fildes))
    values[1] /= 2;
  const long result = next_syscall(number, values[0], values[1], values[2], values[3], values[4], values[5]);
  for (long index = 0; number == SYS_io_getevents && index < result; ++index)
    inject_into_event((struct io_event*)values[3] + index);
  return result;
}

// With "small_memory", the machine has 64 MiB, so that even few blocks exceed the page cache and use direct I/O.
long sysconf(int name) {
  extern long __sysconf(int name);
  return name == _SC_PHYS_PAGES && match_path("small_memory", "") != kNone ? (64 << 20) / getpagesize()
                                                                           : __sysconf(name);
}

ssize_t preadv(int descriptor, const struct iovec* parts, int count, off_t offset) {
  ssize_t total_size = 0;
  for (int index = 0; index < count; ++index) {
    const ssize_t size = pread(descriptor, parts[index].iov_base, parts[index].iov_len, offset + total_size);
    if (size < 0) return size;
    total_size += size;
    if ((size_t)size < parts[index].iov_len) break;
  }
  return total_size;
}

// With "uncached_file", a read that must not wait fails, so the worker calls pread.
ssize_t preadv2(int descriptor, const struct iovec* parts, int count, off_t offset, int flags) {
  if (match_descriptor("uncached_file", descriptor)) return return_error(EAGAIN);
  return syscall(SYS_preadv2, descriptor, parts, count, offset, 0, flags);
}

// "rejected_port" imitates a firewall's REJECT rule. Its pattern applies to the destination's port number.
static bool is_rejected(const struct sockaddr* address) {
  if (address->sa_family != AF_INET) return false;
  char port[8];
  snprintf(port, sizeof(port), "%d", ntohs(((const struct sockaddr_in*)address)->sin_port));
  return match_path("rejected_port", port) != kNone;
}

static bool is_peer_rejected(int descriptor) {
  struct sockaddr_storage address;
  socklen_t size = sizeof(address);
  return getpeername(descriptor, (struct sockaddr*)&address, &size) == 0 && is_rejected((struct sockaddr*)&address);
}

int connect(int descriptor, const struct sockaddr* address, socklen_t size) {
  return is_rejected(address) ? return_error(ECONNREFUSED) : syscall(SYS_connect, descriptor, address, size);
}

ssize_t send(int descriptor, const void* buffer, size_t size, int flags) {
  return is_peer_rejected(descriptor) ? return_error(ECONNRESET) : sendto(descriptor, buffer, size, flags, NULL, 0);
}

ssize_t sendmsg(int descriptor, const struct msghdr* message, int flags) {
  return is_peer_rejected(descriptor) ? return_error(ECONNRESET) : syscall(SYS_sendmsg, descriptor, message, flags);
}
