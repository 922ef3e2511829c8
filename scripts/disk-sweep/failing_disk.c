// Preloaded into a process, this counts its writes, syncs and renames under $SWEPT_FOLDER, and fails or delays some of them.
// The plan is in the file $SWEEP_PLAN, which the sweep may change while the process runs.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/uio.h>
#include <unistd.h>

static struct {
  _Atomic int64_t steps, first_failure, last_failure, pause_from;
  char first_failed_call[224];
} *plan;
static const char *folder;

__attribute__((constructor)) static void read_plan(void) {
  int file = open(getenv("SWEEP_PLAN"), O_RDWR);
  plan = mmap(NULL, sizeof *plan, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
  if (plan == MAP_FAILED) abort();
  close(file);
  folder = getenv("SWEPT_FOLDER");
}

static int fails_at(const char *call, const char *path, int error) {
  if (!folder || strncmp(path, folder, strlen(folder))) return 0;
  int64_t step = ++plan->steps;
  while (step >= plan->pause_from) usleep(10000);
  if (step < plan->first_failure || step > plan->last_failure) return 0;
  if (step == plan->first_failure) snprintf(plan->first_failed_call, sizeof plan->first_failed_call, "%s .%s", call, path + strlen(folder));
  errno = error;
  return 1;
}

static int fails_on(const char *call, int descriptor, int error) {
  char link[32], path[1024] = {0};
  snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
  return readlink(link, path, sizeof path - 1) > 0 && fails_at(call, path, error);
}

#define REAL(call) ((typeof(&call))dlsym(RTLD_NEXT, #call))

ssize_t write(int to, const void *bytes, size_t count) { return fails_on("write", to, ENOSPC) ? -1 : REAL(write)(to, bytes, count); }
ssize_t writev(int to, const struct iovec *parts, int count) { return fails_on("write", to, ENOSPC) ? -1 : REAL(writev)(to, parts, count); }
ssize_t pwrite(int to, const void *bytes, size_t count, off_t at) { return fails_on("write", to, ENOSPC) ? -1 : REAL(pwrite)(to, bytes, count, at); }
ssize_t pwrite64(int to, const void *bytes, size_t count, off64_t at) { return pwrite(to, bytes, count, at); }
int fsync(int file) { return fails_on("sync", file, EIO) ? -1 : REAL(fsync)(file); }
int fdatasync(int file) { return fails_on("sync", file, EIO) ? -1 : REAL(fdatasync)(file); }
int rename(const char *from, const char *to) { return fails_at("rename", to, EIO) ? -1 : REAL(rename)(from, to); }
