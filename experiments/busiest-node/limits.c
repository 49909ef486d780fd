// Measures the CPU time of the operations that bound the cost of a link, on Linux.
//   cc -O2 limits.c -o limits && ./limits SCRATCH_FILE
#include <fcntl.h>
#include <netinet/in.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

enum { BLOCK = 64 << 10, BLOCKS = 16384, READS = 300000, MISSES = 20000000 };

static char block[BLOCK];
static double started;

static double nanos(clockid_t clock) {
  struct timespec now;
  clock_gettime(clock, &now);
  return now.tv_sec * 1e9 + now.tv_nsec;
}

static void report(const char *what, double count) {
  double now = nanos(CLOCK_THREAD_CPUTIME_ID);
  if (what) printf("%8.2f ns  %s\n", (now - started) / count, what);
  started = now;
}

static unsigned long random_bits(int bits) {
  static unsigned long state = 1;
  state = state * 6364136223846793005UL + 1;
  return state >> (64 - bits);
}

static void measure_files(const char *path) {
  int file = open(path, O_CREAT | O_EXCL | O_RDWR, 0600);
  if (file < 0) return perror(path);
  double wall = nanos(CLOCK_MONOTONIC);
  report(NULL, 1);
  for (int i = 1; i <= BLOCKS; i++) {
    write(file, block, BLOCK);
    if (i % 64 == 0) fdatasync(file);
  }
  report("a byte that is appended and synced", 1.0 * BLOCK * BLOCKS);
  printf("%8.0f MB/s of those\n", 1e3 * BLOCK * BLOCKS / (nanos(CLOCK_MONOTONIC) - wall));
  for (int i = 0; i < READS; i++) pread(file, block, 1536, random_bits(20) * 1023);
  report("a random read of 1.5 KiB from the page cache", READS);
  close(file);
  unlink(path);
}

static void measure_loopback(void) {
  struct sockaddr_in address = {AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
  socklen_t length = sizeof address;
  int listener = socket(AF_INET, SOCK_STREAM, 0), client = socket(AF_INET, SOCK_STREAM, 0);
  bind(listener, (void *)&address, length);
  listen(listener, 1);
  getsockname(listener, (void *)&address, &length);
  connect(client, (void *)&address, length);
  int server = accept(listener, NULL, NULL);
  report(NULL, 1);
  for (int i = 0; i < BLOCKS; i++) {
    write(client, block, BLOCK);
    recv(server, block, BLOCK, MSG_WAITALL);
  }
  report("a byte that is sent and received over TCP", 1.0 * BLOCK * BLOCKS);
}

static void measure_memory(void) {
  char *table = mmap(NULL, 1 << 28, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  madvise(table, 1 << 28, MADV_HUGEPAGE);
  memset(table, 1, 1 << 28);
  report(NULL, 1);
  for (int i = 0; i < MISSES; i++) ((volatile char *)table)[random_bits(28)];
  report("a cache miss among many independent ones", MISSES);
}

int main(int count, char **arguments) {
  if (count != 2) return 2;
  measure_files(arguments[1]);
  measure_loopback();
  measure_memory();
}
