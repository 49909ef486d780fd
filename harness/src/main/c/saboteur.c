/*
 * Preloaded into the nodes of the fault tests, so that the product needs no switches for them. It
 * acts only in a process whose working folder is named node-N, and there it does these things:
 *
 *  - A connection to port P goes to port P + 20 * (N + 1) instead, where Network.java listens.
 *  - The next sync of a file whose path contains the target of the symbolic link "fail-sync" fails,
 *    and removes that link. A second try would succeed, as it does on Linux with the data gone.
 *  - While a file named "slow-sync" exists, every sync takes 450 ms longer.
 *  - While a file named "hold-reads" exists, every read of the stored links waits.
 *  - While a file named "HUNG_WRITES", "HUNG_RENAMES", "HUNG_READS" or "FAILING_READS" exists,
 *    that happens to all of the data folder. With "HUNG_CONTROLLER_LOG" only the syncs of that log's entries wait,
 *    with "HUNG_STAGE_FILES" the writes of a sealed stage's files, and
 *    with "BLOCKED_LOG" the writes to standard error. These need SABOTEUR_SICKNESS to be set.
 *  - The first node whose next call, as "write PATH" or "sync PATH", matches the target of the
 *    symbolic link "../stop-at" moves that link to "stopped", and stops as if by SIGSTOP.
 *  - Writes and syncs are noted in the file "writes", from which PowerLoss.java undoes the former:
 *      W inode size-before offset length    B inode thread (a sync begins)    E inode thread (ends)
 *  - If SABOTEUR_NAMES is set, each synced folder's names are noted in the file "names", and deleted
 *    files are kept in "kept" under their inodes, from which PowerCut.java takes back unsynced names:
 *      nanoseconds inode name/inode/is-a-folder ... .
 */
#define _GNU_SOURCE
#include <dirent.h>
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <fnmatch.h>
#include <limits.h>
#include <netinet/in.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

#define PORTS_PER_NODE 20
#define SLOW_SYNC_MICROS 450000
#define HELD_READ_MICROS 100000
#define DATA_FILES "*/node-*/data*"
#define REAL(name) \
  static __typeof__(name) *real; \
  if (!real) real = dlsym(RTLD_NEXT, #name)
#define NOTE(...) \
  do { \
    char line[128]; \
    syscall(SYS_write, ledger, line, snprintf(line, sizeof line, __VA_ARGS__)); \
  } while (0)

static int node = -1;
static int ledger = -1;
static int names = -1;
static int may_sicken;
static pthread_mutex_t naming = PTHREAD_MUTEX_INITIALIZER;

__attribute__((constructor)) static void find_node(void) {
  char folder[PATH_MAX];
  if (getcwd(folder, sizeof folder) && sscanf(strrchr(folder, '/'), "/node-%d", &node) == 1) {
    ledger = open("writes", O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644);
    may_sicken = getenv("SABOTEUR_SICKNESS") != NULL;
    if (getenv("SABOTEUR_NAMES")) {
      mkdir("kept", 0700);
      names = open("names", O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644);
    }
  }
}

int connect(int fd, __CONST_SOCKADDR_ARG address, socklen_t length) {
  REAL(connect);
  int family = address.__sockaddr__->sa_family;
  if (node < 0 || (family != AF_INET && family != AF_INET6)) return real(fd, address, length);
  struct sockaddr_storage copy;
  memcpy(&copy, address.__sockaddr__, length);
  in_port_t *port = &((struct sockaddr_in *)&copy)->sin_port; /* In both families. */
  *port = htons(ntohs(*port) + PORTS_PER_NODE * (node + 1));
  return real(fd, (struct sockaddr *)&copy, length);
}

/* Whether "CALL PATH" matches the pattern, where PATH is that of the open file. */
static int matches(const char *pattern, const char *call, int fd) {
  char text[PATH_MAX] = "", link[32];
  int start = snprintf(text, sizeof text, "%s ", call);
  snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
  return readlink(link, text + start, sizeof text - start - 1) > 0 && fnmatch(pattern, text, 0) == 0;
}

static void stop_if_wanted(const char *call, int fd) {
  char pattern[PATH_MAX];
  ssize_t length = readlink("../stop-at", pattern, sizeof pattern - 1);
  if (length <= 0) return;
  pattern[length] = 0;
  if (matches(pattern, call, fd) && rename("../stop-at", "stopped") == 0) raise(SIGSTOP);
}

static int has(const char *sickness, const char *files, int fd) {
  return may_sicken && access(sickness, F_OK) == 0 && matches(files, "", fd);
}

static void wait_while(const char *sickness, const char *files, int fd) {
  while (has(sickness, files, fd)) usleep(HELD_READ_MICROS);
}

static int read_fails(int fd) {
  wait_while("HUNG_READS", DATA_FILES, fd);
  if (!has("FAILING_READS", DATA_FILES, fd)) return 0;
  errno = EIO;
  return 1;
}

static int holds_reads(void) {
  return node >= 0 && access("hold-reads", F_OK) == 0;
}

ssize_t pread64(int fd, void *bytes, size_t length, off64_t offset) {
  REAL(pread64);
  if (read_fails(fd)) return -1;
  while (holds_reads() && matches("read */links/*", "read", fd)) usleep(HELD_READ_MICROS);
  return real(fd, bytes, length, offset);
}

/* An offset of -1 stands for the file's own position. */
static void note_write(int fd, off_t offset, size_t length) {
  struct stat file;
  if (fd == STDERR_FILENO) wait_while("BLOCKED_LOG", "*", fd);
  if (node < 0 || fd <= STDERR_FILENO || fstat(fd, &file) || !S_ISREG(file.st_mode)) return;
  wait_while("HUNG_WRITES", DATA_FILES, fd);
  wait_while("HUNG_STAGE_FILES", "*/stages/*.export/*", fd);
  stop_if_wanted("write", fd);
  if (offset < 0) offset = fcntl(fd, F_GETFL) & O_APPEND ? file.st_size : lseek(fd, 0, SEEK_CUR);
  NOTE("W %lu %ld %ld %zu\n", file.st_ino, file.st_size, offset, length);
}

ssize_t write(int fd, const void *bytes, size_t length) {
  REAL(write);
  note_write(fd, -1, length);
  return real(fd, bytes, length);
}

ssize_t pwrite64(int fd, const void *bytes, size_t length, off64_t offset) {
  REAL(pwrite64);
  note_write(fd, offset, length);
  return real(fd, bytes, length, offset);
}

ssize_t writev(int fd, const struct iovec *parts, int count) {
  REAL(writev);
  size_t length = 0;
  for (int i = 0; i < count; i++) length += parts[i].iov_len;
  note_write(fd, -1, length);
  return real(fd, parts, count);
}

/* What loses its name is kept, so that it can come back, and so that its inode is not used again. */
static void keep(const char *path) {
  struct stat file;
  char kept[64];
  if (lstat(path, &file)) return;
  snprintf(kept, sizeof kept, "kept/%lu", file.st_ino);
  if (S_ISDIR(file.st_mode) ? open(path, O_RDONLY | O_CLOEXEC) < 0 : link(path, kept)) errno = 0;
}

#define UNNAMING(victim, call) \
  if (names < 0 || !strstr(victim, "/data/")) return call; \
  pthread_mutex_lock(&naming); \
  keep(victim); \
  int result = call; \
  pthread_mutex_unlock(&naming); \
  return result

int unlink(const char *path) {
  REAL(unlink);
  UNNAMING(path, real(path));
}

int rmdir(const char *path) {
  REAL(rmdir);
  UNNAMING(path, real(path));
}

int remove(const char *path) {
  REAL(remove);
  UNNAMING(path, real(path));
}

int rename(const char *from, const char *to) {
  REAL(rename);
  while (may_sicken && strstr(to, "/data/") && access("HUNG_RENAMES", F_OK) == 0) usleep(HELD_READ_MICROS);
  UNNAMING(to, real(from, to));
}

/* A line of the file "names", which the caller frees. */
static char *list_names(int fd, ino_t inode) {
  char *line, link[32];
  size_t length;
  struct timespec now;
  FILE *out = open_memstream(&line, &length);
  snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
  pthread_mutex_lock(&naming);
  clock_gettime(CLOCK_MONOTONIC, &now);
  fprintf(out, "\n%ld %lu", now.tv_sec * 1000000000L + now.tv_nsec, inode);
  DIR *folder = opendir(link);
  for (struct dirent *name; folder && (name = readdir(folder));) {
    struct stat file;
    if (name->d_name[0] != '.' && !fstatat(fd, name->d_name, &file, AT_SYMLINK_NOFOLLOW)) {
      fprintf(out, " %s/%lu/%d", name->d_name, file.st_ino, S_ISDIR(file.st_mode));
    }
  }
  if (folder) closedir(folder);
  pthread_mutex_unlock(&naming);
  fputs(" .", out);
  fclose(out);
  return line;
}

static int must_fail(int fd) {
  char wanted[PATH_MAX] = "", path[PATH_MAX] = "", link[32];
  snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
  return readlink("fail-sync", wanted, sizeof wanted - 1) > 0 &&
         readlink(link, path, sizeof path - 1) > 0 && strstr(path, wanted) &&
         unlink("fail-sync") == 0;
}

static int sync_with(int (*real)(int), int fd) {
  struct stat file;
  if (node < 0 || fstat(fd, &file)) return real(fd);
  if (must_fail(fd)) {
    errno = EIO;
    return -1;
  }
  wait_while("HUNG_WRITES", DATA_FILES, fd);
  wait_while("HUNG_CONTROLLER_LOG", "*/control/log/*/log_inprogress*", fd);
  stop_if_wanted("sync", fd);
  NOTE("B %lu %d\n", file.st_ino, gettid());
  char *listed = names >= 0 && S_ISDIR(file.st_mode) ? list_names(fd, file.st_ino) : NULL;
  if (access("slow-sync", F_OK) == 0) usleep(SLOW_SYNC_MICROS);
  int result = real(fd);
  if (result == 0) NOTE("E %lu %d\n", file.st_ino, gettid());
  if (result == 0 && listed) syscall(SYS_write, names, listed, strlen(listed));
  free(listed);
  return result;
}

int fsync(int fd) {
  REAL(fsync);
  return sync_with(real, fd);
}

int fdatasync(int fd) {
  REAL(fdatasync);
  return sync_with(real, fd);
}
