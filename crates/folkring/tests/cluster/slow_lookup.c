// A library for LD_PRELOAD that delays each name lookup by 5 s, as a silent first name server does.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <netdb.h>
#include <unistd.h>

int getaddrinfo(const char *name, const char *service, const struct addrinfo *hints, struct addrinfo **result) {
  __typeof__(getaddrinfo) *look_up = dlsym(RTLD_NEXT, "getaddrinfo");
  sleep(5);
  return look_up(name, service, hints, result);
}
