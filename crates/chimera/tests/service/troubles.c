// Preloaded into a process, this gives it a machine's troubles while files of their names are in $TROUBLES.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

// The file's length, or -1 if there is none.
static long trouble(const char *name) {
    char path[4096];
    struct stat file;
    snprintf(path, sizeof path, "%s/%s", getenv("TROUBLES"), name);
    return stat(path, &file) == 0 ? file.st_size : -1;
}

int clock_gettime(clockid_t id, struct timespec *time) {
    static int (*real)(clockid_t, struct timespec *);
    if (!real) real = dlsym(RTLD_NEXT, "clock_gettime");
    int result = real(id, time);
    if (id == CLOCK_REALTIME && trouble("fast-clock") >= 0) time->tv_sec += 120;
    // It is as long as the number of days.
    long days = id == CLOCK_REALTIME ? trouble("days-ahead") : 0;
    if (days > 0) time->tv_sec += 86400 * days;
    long seconds = id == CLOCK_REALTIME ? trouble("seconds-behind") : 0;
    if (seconds > 0) time->tv_sec -= seconds;
    return result;
}

ssize_t pwrite64(int file, const void *bytes, size_t length, off64_t offset) {
    while (trouble("hung-disk") >= 0) usleep(20000);
    if (trouble("failing-disk") >= 0) return errno = EIO, -1;
    return syscall(SYS_pwrite64, file, bytes, length, offset);
}

// `killed-at-sync` is as long as the number of syncs that succeed. `synced` gets the path of each.
int fsync(int file) {
    static long count;
    if (count++ == trouble("killed-at-sync")) raise(SIGKILL);
    if (trouble("synced") >= 0) {
        char link[64], target[4096] = "", path[4096];
        snprintf(link, sizeof link, "/proc/self/fd/%d", file);
        snprintf(path, sizeof path, "%s/synced", getenv("TROUBLES"));
        FILE *list = fopen(path, "a");
        if (readlink(link, target, sizeof target - 1) > 0) fprintf(list, "%s\n", target);
        fclose(list);
    }
    return syscall(SYS_fsync, file);
}
