/*
 * Preloaded into nodes, so that a test decides when a cut can take effect. While the cluster's
 * folder has a file named "hold-builds", the thread of bulk builds waits before each read.
 */
#define _GNU_SOURCE
#include <string.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#define POLL_MICROS 20000

ssize_t pread64(int fd, void *bytes, size_t length, off64_t offset) {
  char thread[16] = "";
  prctl(PR_GET_NAME, thread);
  while (strcmp(thread, "build") == 0 && access("../hold-builds", F_OK) == 0) usleep(POLL_MICROS);
  return syscall(SYS_pread64, fd, bytes, length, offset);
}
