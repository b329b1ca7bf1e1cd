// Blocks the listing of a directory whose path contains BLOCK_PATH while the file BLOCK_FILE exists.
#define _GNU_SOURCE
#include <dirent.h>
#include <dlfcn.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

DIR *opendir(const char *path) {
    DIR *(*next_opendir)(const char *) = dlsym(RTLD_NEXT, "opendir");
    while (strstr(path, getenv("BLOCK_PATH")) && access(getenv("BLOCK_FILE"), F_OK) == 0) usleep(10000);
    return next_opendir(path);
}
