// An LD_PRELOAD library that imitates a limit on threads, such as pids.max or TasksMax.
//
// While the symbolic link $FAULT_DIRECTORY/thread_limit exists, pthread_create fails if the process has as many threads
// as the link's target says. The first failure creates the link thread_limit.injected.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <limits.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <unistd.h>

int pthread_create(pthread_t* thread, const pthread_attr_t* attributes, void* (*function)(void*), void* argument) {
  char path[PATH_MAX];
  char limit[16] = "";
  struct stat tasks;
  snprintf(path, PATH_MAX, "%s/thread_limit", getenv("FAULT_DIRECTORY"));
  // The directory has a link for each thread, and two more.
  if (readlink(path, limit, sizeof(limit) - 1) > 0 && stat("/proc/self/task", &tasks) == 0 &&
      tasks.st_nlink - 2 >= strtoul(limit, NULL, 10)) {
    snprintf(path, PATH_MAX, "%s/thread_limit.injected", getenv("FAULT_DIRECTORY"));
    symlink(limit, path);
    return EAGAIN;
  }
  return ((typeof(&pthread_create))dlsym(RTLD_NEXT, "pthread_create"))(thread, attributes, function, argument);
}
