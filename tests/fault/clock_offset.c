// An LD_PRELOAD library that adds $CLOCK_OFFSET_SECONDS to the wall clock. Modification times stay correct.
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static long offset_seconds;

__attribute__((constructor)) static void read_offset(void) { offset_seconds = atol(getenv("CLOCK_OFFSET_SECONDS")); }

int clock_gettime(clockid_t clock, struct timespec* time) {
  const int status = syscall(SYS_clock_gettime, clock, time);
  if (status == 0 && clock == CLOCK_REALTIME) time->tv_sec += offset_seconds;
  return status;
}
