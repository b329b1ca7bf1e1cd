// A library for LD_PRELOAD that steps the wall clocks of a running local cluster, and not the host's.
// CLOCK_OFFSETS_FILE holds one native int64 per machine id: the seconds to add to that machine's clock.
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static const volatile int64_t *offset_s;

// glibc passes the program's arguments to constructors.
__attribute__((constructor)) static void map_offsets(int argument_count, char **arguments) {
  for (int index = 1; index + 1 < argument_count; index++) {
    if (strcmp(arguments[index], "--machine-id") != 0) continue;
    int descriptor = open(getenv("CLOCK_OFFSETS_FILE"), O_RDONLY);
    int64_t *offsets = mmap(NULL, lseek(descriptor, 0, SEEK_END), PROT_READ, MAP_SHARED, descriptor, 0);
    if (offsets == MAP_FAILED) abort();
    offset_s = offsets + atoi(arguments[index + 1]);
    close(descriptor);
  }
}

int clock_gettime(clockid_t clock_id, struct timespec *time) {
  int result = syscall(SYS_clock_gettime, clock_id, time);
  if (result == 0 && offset_s && clock_id == CLOCK_REALTIME) time->tv_sec += *offset_s;
  return result;
}
