/* A library that the check preloads into its own nodes, to emulate faults of their hosts.
 * host.rs writes the control file and reads the record of what was synced. */

#define _GNU_SOURCE
#include <dirent.h>
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <linux/futex.h>
#include <stdarg.h>
#include <stdbool.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

#define NS_PER_SECOND 1000000000

/* The C library's definition of `name`. */
#define REAL(name)                                                                                 \
    ({                                                                                             \
        static void *_Atomic address;                                                              \
        if (!address) address = dlsym(RTLD_NEXT, #name);                                           \
        (__typeof__(&name))address;                                                                \
    })

enum disk_state { DISK_HEALTHY, DISK_FULL, DISK_STALLED };

/* The content of CONFIG_FILE.control. */
struct control {
    _Atomic int64_t suspended_ns;
    _Atomic int64_t disk_state;
    char data_directory[1024];
};

static struct control no_faults, *control = &no_faults;

/* Maps the control file if the command is `flooddrop agent|replica --config CONFIG_FILE`. */
__attribute__((constructor)) static void map_control_file(int argc, char **argv) {
    if (argc != 4 || (strcmp(argv[1], "agent") && strcmp(argv[1], "replica"))) return;
    char path[PATH_MAX];
    snprintf(path, sizeof path, "%s.control", argv[3]);
    int fd = open(path, O_RDWR | O_CREAT, 0600);
    if (fd < 0 || ftruncate(fd, sizeof *control)) abort();
    control = mmap(NULL, sizeof *control, PROT_READ, MAP_SHARED, fd, 0);
    if (control == MAP_FAILED) abort();
    close(fd);
}

static struct timespec add_nanoseconds(struct timespec time, int64_t offset_ns) {
    int64_t total_ns = time.tv_sec * NS_PER_SECOND + time.tv_nsec + offset_ns;
    return (struct timespec){total_ns / NS_PER_SECOND, total_ns % NS_PER_SECOND};
}

/* CLOCK_BOOTTIME stops too, as in a paused virtual machine. */
int clock_gettime(clockid_t clock, struct timespec *time) {
    if (clock != CLOCK_MONOTONIC && clock != CLOCK_BOOTTIME) return REAL(clock_gettime)(clock, time);
    int64_t suspended_ns;
    do { /* A suspension between the two reads would make the clock jump. */
        suspended_ns = control->suspended_ns;
        if (REAL(clock_gettime)(clock, time)) return -1;
    } while (suspended_ns != control->suspended_ns);
    *time = add_nanoseconds(*time, -suspended_ns);
    return 0;
}

/* Converts the absolute deadlines of Rust's futex waits back to the kernel's clock. */
long syscall(long number, ...) {
    long arguments[6];
    va_list list;
    va_start(list, number);
    for (int index = 0; index < 6; index++) arguments[index] = va_arg(list, long);
    va_end(list);
    struct timespec deadline;
    if (number == SYS_futex && (int)arguments[1] == FUTEX_WAIT_BITSET_PRIVATE && arguments[3]) {
        deadline = add_nanoseconds(*(struct timespec *)arguments[3], control->suspended_ns);
        arguments[3] = (long)&deadline;
    }
    return REAL(syscall)(number, arguments[0], arguments[1], arguments[2], arguments[3],
                         arguments[4], arguments[5]);
}

/* Returns whether `fd` is the data directory, or is inside it. */
static bool is_in_data_directory(int fd) {
    char link[32], path[PATH_MAX] = "";
    size_t length = strlen(control->data_directory);
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    return length && readlink(link, path, sizeof path - 1) > 0 &&
           !strncmp(path, control->data_directory, length) && (!path[length] || path[length] == '/');
}

/* Blocks while the disk of `fd` is stalled. Returns false, with ENOSPC, if it is full. */
static bool wait_until_writable(int fd) {
    if (control->disk_state == DISK_HEALTHY || !is_in_data_directory(fd)) return true;
    while (control->disk_state == DISK_STALLED) usleep(10000);
    if (control->disk_state == DISK_HEALTHY) return true;
    errno = ENOSPC;
    return false;
}

ssize_t write(int fd, const void *bytes, size_t count) {
    return wait_until_writable(fd) ? REAL(write)(fd, bytes, count) : -1;
}

ssize_t writev(int fd, const struct iovec *buffers, int count) {
    return wait_until_writable(fd) ? REAL(writev)(fd, buffers, count) : -1;
}

ssize_t pwrite64(int fd, const void *bytes, size_t count, off64_t offset) {
    return wait_until_writable(fd) ? REAL(pwrite64)(fd, bytes, count, offset) : -1;
}

/* Gives each file of the directory `source_fd` a hard link of the same name in `destination_fd`. */
static void link_files(int source_fd, int destination_fd) {
    DIR *directory = fdopendir(openat(source_fd, ".", O_RDONLY));
    for (struct dirent *entry; (entry = readdir(directory));) {
        unlinkat(destination_fd, ".new", 0);
        if (!linkat(source_fd, entry->d_name, destination_fd, ".new", 0))
            renameat(destination_fd, ".new", destination_fd, entry->d_name);
    }
    closedir(directory);
}

/* Calls `sync`, and records in DATA_DIRECTORY.synced what it made durable: a directory's entries
 * as hard links, or a file's length as the length of `.INODE`. */
static int record_sync(int fd, int (*sync)(int)) {
    struct stat status;
    if (!is_in_data_directory(fd) || fstat(fd, &status)) return sync(fd);
    if (!wait_until_writable(fd) || sync(fd)) return -1;
    char path[PATH_MAX];
    snprintf(path, sizeof path, "%s.synced", control->data_directory);
    mkdir(path, 0700);
    int record_fd = open(path, O_RDONLY);
    if (S_ISDIR(status.st_mode)) {
        link_files(fd, record_fd);
    } else {
        snprintf(path, sizeof path, ".%ju", (uintmax_t)status.st_ino);
        int length_fd = openat(record_fd, path, O_WRONLY | O_CREAT, 0600);
        if (ftruncate(length_fd, status.st_size)) abort();
        close(length_fd);
    }
    return close(record_fd);
}

int fsync(int fd) { return record_sync(fd, REAL(fsync)); }

int fdatasync(int fd) { return record_sync(fd, REAL(fdatasync)); }
