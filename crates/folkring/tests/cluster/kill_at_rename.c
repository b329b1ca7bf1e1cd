// Kills the process before its rename number KILL_AT_RENAME, of those that write a cluster's directory.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <signal.h>
#include <stdlib.h>
#include <string.h>

static void count_rename(const char *new_path) {
    static int rename_count;
    if (strstr(new_path, "/restore.tmp/") || strstr(new_path, "/archive/")) return;
    if (++rename_count == atoi(getenv("KILL_AT_RENAME"))) raise(SIGKILL);
}

int rename(const char *old_path, const char *new_path) {
    int (*next_rename)(const char *, const char *) = dlsym(RTLD_NEXT, "rename");
    count_rename(new_path);
    return next_rename(old_path, new_path);
}
