/*
 * Preloaded into the nodes of a benchmark. While a node's folder has a file named "HANG", its syncs
 * wait. With "HANG_LOG" only those of the controller's log do, and with "CRAWL" each takes 6 s.
 */
#define _GNU_SOURCE
#include <fnmatch.h>
#include <limits.h>
#include <stdio.h>
#include <sys/syscall.h>
#include <unistd.h>

#define POLL_MICROS 20000
#define CRAWL_POLLS 300

static int has(const char *sickness) {
  return access(sickness, F_OK) == 0;
}

static int is_controller_log(int fd) {
  char path[PATH_MAX] = "", link[32];
  snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
  return readlink(link, path, sizeof path - 1) > 0 &&
         fnmatch("*/control/log/*/log_inprogress*", path, 0) == 0;
}

static int sync_late(long call, int fd) {
  for (int polls = 0; polls < CRAWL_POLLS && has("CRAWL"); polls++) usleep(POLL_MICROS);
  while (has("HANG") || (has("HANG_LOG") && is_controller_log(fd))) usleep(POLL_MICROS);
  return syscall(call, fd);
}

int fsync(int fd) {
  return sync_late(SYS_fsync, fd);
}

int fdatasync(int fd) {
  return sync_late(SYS_fdatasync, fd);
}
