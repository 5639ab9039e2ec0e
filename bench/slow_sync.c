// Preloaded by faults.py: each sync takes 2 s more while the folder $SLOW_SYNCS has a file that is named after this process's id.
#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static void delay(void) {
  char path[4096];
  snprintf(path, sizeof path, "%s/%d", getenv("SLOW_SYNCS"), getpid());
  if (access(path, F_OK) == 0) sleep(2);
}

int fsync(int file) {
  delay();
  return syscall(SYS_fsync, file);
}

int fdatasync(int file) {
  delay();
  return syscall(SYS_fdatasync, file);
}
