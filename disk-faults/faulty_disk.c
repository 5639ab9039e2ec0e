// Preloaded into nodes, it makes one fault at a time: the Nth scratch file gets a flipped bit, or the Nth sync fails.
// FAIL_ARCHIVE_SYNC alone lasts, until the plan changes.
// All nodes count down together in the file $FAULTS/plan: the kind of fault, and how many chances are left until it.
// The file $FAULTS/log gets a line for each fault, and for each write to the archive's log.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

enum { FLIP = 1, FAIL_SYNC = 2, FAIL_ARCHIVE_SYNC = 3, LONGEST_PATH = 1024 };

// Its last byte decides the verdict.
static const char DECISIVE[] = "\"last\": 1";
static int *plan;

__attribute__((constructor)) static void start(void) {
  char path[LONGEST_PATH];
  snprintf(path, sizeof path, "%s/plan", getenv("FAULTS"));
  int file = open(path, O_RDWR);
  plan = mmap(NULL, 2 * sizeof *plan, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
  syscall(SYS_close, file);
}

static void note(const char *what, const char *path, long offset, long bytes) {
  char name[LONGEST_PATH];
  snprintf(name, sizeof name, "%s/log", getenv("FAULTS"));
  int log = open(name, O_WRONLY | O_APPEND);
  dprintf(log, "%s %ld %ld %s\n", what, offset, bytes, path);
  syscall(SYS_close, log);
}

static void path_of(int file, char *path) {
  char link[32];
  snprintf(link, sizeof link, "/proc/self/fd/%d", file);
  ssize_t length = readlink(link, path, LONGEST_PATH - 1);
  path[length < 0 ? 0 : length] = 0;
}

static int is_due(int kind) {
  return plan && plan[0] == kind && __atomic_sub_fetch(&plan[1], 1, __ATOMIC_SEQ_CST) == 0;
}

static void flip(const char *path, size_t size) {
  int file = open(path, O_RDWR);
  char *bytes = mmap(NULL, size, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
  if (bytes != MAP_FAILED) {
    char *found = memmem(bytes, size, DECISIVE, strlen(DECISIVE));
    *(found ? found + strlen(DECISIVE) - 1 : bytes + size / 2) ^= 1;
    munmap(bytes, size);
  }
  syscall(SYS_close, file);
}

int close(int file) {
  char path[LONGEST_PATH];
  struct stat status;
  path_of(file, path);
  if (strstr(path, "/tmp/spool-") && (fcntl(file, F_GETFL) & O_ACCMODE) == O_WRONLY && fstat(file, &status) == 0
      && status.st_size > 0 && is_due(FLIP)) {
    flip(path, status.st_size);
    note("flipped", path, 0, 0);
  }
  return syscall(SYS_close, file);
}

static int sync_or_fail(long call, int file) {
  char path[LONGEST_PATH], kept[LONGEST_PATH];
  struct stat status;
  path_of(file, path);
  int in_archive = strstr(path, "/archive/log/") && strstr(path, ".log");
  if ((in_archive && plan[0] == FAIL_ARCHIVE_SYNC)
      || ((strstr(path, "/tmp/spool-") || strstr(path, "/store/runs")) && is_due(FAIL_SYNC))) {
    // Under a further name, by which the test knows a copy that may never reach the disk.
    fstat(file, &status);
    snprintf(kept, sizeof kept, "%s/unsynced-%lu", getenv("FAULTS"), (unsigned long) status.st_ino);
    note(link(path, kept) == 0 ? "failed" : "failed-folder", path, 0, 0);
    errno = EIO;
    return -1;
  }
  return syscall(call, file);
}

int fsync(int file) { return sync_or_fail(SYS_fsync, file); }

int fdatasync(int file) { return sync_or_fail(SYS_fdatasync, file); }

ssize_t pwrite64(int file, const void *bytes, size_t count, off64_t offset) {
  char path[LONGEST_PATH];
  path_of(file, path);
  if (strstr(path, "/archive/log/")) {
    note("written", path, offset, count);
  }
  return syscall(SYS_pwrite64, file, bytes, count, offset);
}
