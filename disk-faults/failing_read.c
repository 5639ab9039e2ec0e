// Preloaded into a command, it fails the $FAIL_READ-th read of the files under $FAIL_UNDER, and then creates the file $FAIL_MARK.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static int reads;

static int is_due(int file) {
  char link[32], path[1024];
  const char *under = getenv("FAIL_UNDER");
  snprintf(link, sizeof link, "/proc/self/fd/%d", file);
  ssize_t length = readlink(link, path, sizeof path - 1);
  path[length < 0 ? 0 : length] = 0;
  if (strncmp(path, under, strlen(under)) != 0 || __atomic_add_fetch(&reads, 1, __ATOMIC_SEQ_CST) != atoi(getenv("FAIL_READ"))) {
    return 0;
  }
  close(creat(getenv("FAIL_MARK"), 0644));
  errno = EIO;
  return 1;
}

ssize_t read(int file, void *into, size_t count) {
  return is_due(file) ? -1 : syscall(SYS_read, file, into, count);
}

ssize_t pread64(int file, void *into, size_t count, off64_t at) {
  return is_due(file) ? -1 : syscall(SYS_pread64, file, into, count, at);
}

ssize_t pread(int file, void *into, size_t count, off_t at) {
  return pread64(file, into, count, at);
}
