// A library for LD_PRELOAD that stalls single threads after I/O calls. See scripts/test-perturbed.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdlib.h>
#include <sys/epoll.h>
#include <sys/socket.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

// Stalls after one in 25 calls, and for at most an eighth of the thread's time.
static void stall_at_random(void) {
    static __thread unsigned seed;
    static __thread long long earliest_stall_ms;
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    long long now_ms = now.tv_sec * 1000LL + now.tv_nsec / 1000000;
    if (seed == 0) seed = now.tv_nsec;
    if (now_ms < earliest_stall_ms || rand_r(&seed) % 25 != 0) return;

    long stall_ms = rand_r(&seed) % 8 == 0 ? 30 + rand_r(&seed) % 91 : 2 + rand_r(&seed) % 26;
    earliest_stall_ms = now_ms + 8 * stall_ms;
    int original_errno = errno;
    nanosleep(&(struct timespec){.tv_nsec = stall_ms * 1000000}, NULL);
    errno = original_errno;
}

// The constructor resolves the original function, because `dlsym` is not safe in a signal handler.
// Only a call from an earlier constructor finds it unresolved.
#define WRAP_FUNCTION(type, name, parameters, arguments)            \
    static type(*original_##name) parameters;                       \
    __attribute__((constructor)) static void resolve_##name(void) { \
        original_##name = dlsym(RTLD_NEXT, #name);                  \
    }                                                               \
    type name parameters {                                          \
        if (!original_##name) resolve_##name();                     \
        type result = original_##name arguments;                    \
        stall_at_random();                                          \
        return result;                                              \
    }

WRAP_FUNCTION(ssize_t, write, (int fd, const void *data, size_t size), (fd, data, size))
WRAP_FUNCTION(ssize_t, writev, (int fd, const struct iovec *parts, int count), (fd, parts, count))
WRAP_FUNCTION(ssize_t, send, (int fd, const void *data, size_t size, int flags),
              (fd, data, size, flags))
WRAP_FUNCTION(ssize_t, sendmsg, (int fd, const struct msghdr *message, int flags),
              (fd, message, flags))
WRAP_FUNCTION(ssize_t, recv, (int fd, void *data, size_t size, int flags), (fd, data, size, flags))
WRAP_FUNCTION(int, epoll_wait, (int fd, struct epoll_event *events, int count, int timeout),
              (fd, events, count, timeout))
