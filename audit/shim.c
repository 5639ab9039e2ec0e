// Preloaded into a node: moves its wall clock, and slows or fails its fsync, as a mapped file of three numbers says.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/time.h>
#include <time.h>
#include <unistd.h>

#define REAL(name) \
  static __typeof__(name) *real; \
  if (!real) real = dlsym(RTLD_NEXT, #name)

static volatile struct { int64_t clock_seconds, sync_millis, sync_fails; } idle, *knobs = &idle;

__attribute__((constructor)) static void map_knobs(void) {
  int file = open(getenv("AUDIT_KNOBS"), O_RDONLY);
  knobs = mmap(NULL, sizeof idle, PROT_READ, MAP_SHARED, file, 0);
  if (knobs == MAP_FAILED) abort();
  close(file);
}

int clock_gettime(clockid_t clock, struct timespec *time) {
  REAL(clock_gettime);
  int result = real(clock, time);
  if (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE) time->tv_sec += knobs->clock_seconds;
  return result;
}

int gettimeofday(struct timeval *restrict time, void *restrict zone) {
  REAL(gettimeofday);
  int result = real(time, zone);
  time->tv_sec += knobs->clock_seconds;
  return result;
}

// The kernel's clock has not moved, so a wall-clock deadline (none other is decades large) is moved back.
int pthread_cond_timedwait(pthread_cond_t *condition, pthread_mutex_t *mutex, const struct timespec *deadline) {
  REAL(pthread_cond_timedwait);
  struct timespec moved = *deadline;
  if (moved.tv_sec > 1000000000) moved.tv_sec -= knobs->clock_seconds;
  return real(condition, mutex, &moved);
}

static int disturbed(int (*sync)(int), int file) {
  for (int64_t waited = 0; waited < knobs->sync_millis; waited += 10) usleep(10000);
  if (!knobs->sync_fails) return sync(file);
  errno = EIO;
  return -1;
}

int fsync(int file) {
  REAL(fsync);
  return disturbed(real, file);
}

int fdatasync(int file) {
  REAL(fdatasync);
  return disturbed(real, file);
}
