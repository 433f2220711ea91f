// A model of a longer or lossy wire, for benchmarks on kernels without netem. Run it in the lab's router:
//
//     long-wire ROUND_TRIP_MS LOSS_PERCENT
//
// Every packet that the router forwards then takes a detour through this program, until it ends. With any
// loss, the kernel first cuts packets down to the links' 1,500 bytes, which costs many times the CPU.
#define _GNU_SOURCE
#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <poll.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/ioctl.h>
#include <time.h>
#include <unistd.h>

enum { THREADS = 3, PACKETS_MAX = 4096, PACKET_BYTES_MAX = 65 * 1024 };

struct packet { double due_s; ssize_t bytes; char data[PACKET_BYTES_MAX]; };

static double delay_s, loss;

static double now_s(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec + time.tv_nsec / 1e9;
}

// The kernel keeps each flow to one queue, so packets stay in order.
static void *carry(void *queue) {
    struct pollfd tunnel = {(long)queue, POLLIN};
    struct packet *ring = calloc(PACKETS_MAX, sizeof *ring);
    unsigned short seed[3] = {tunnel.fd};
    for (size_t first = 0, count = 0;;) {
        for (; count && ring[first].due_s <= now_s(); count--, first = (first + 1) % PACKETS_MAX)
            write(tunnel.fd, ring[first].data, ring[first].bytes);
        struct packet *next = &ring[(first + count) % PACKETS_MAX];
        if (count < PACKETS_MAX && (next->bytes = read(tunnel.fd, next->data, PACKET_BYTES_MAX)) > 0) {
            next->due_s = now_s() + delay_s;
            count += erand48(seed) >= loss;
            continue;
        }
        double wait_s = count ? ring[first].due_s - now_s() : 0.5;
        if (wait_s > 0) ppoll(&tunnel, 1, &(struct timespec){0, wait_s * 1e9}, NULL);
    }
}

int main(int count, char **words) {
    if (count != 3) return 2;
    delay_s = atof(words[1]) / 2e3, loss = atof(words[2]) / 100;
    for (int started = 0; started < THREADS; started++) {
        long queue = open("/dev/net/tun", O_RDWR | O_NONBLOCK);
        struct ifreq device = {.ifr_name = "wire", .ifr_flags = IFF_TUN | IFF_NO_PI | IFF_VNET_HDR | IFF_MULTI_QUEUE};
        if (ioctl(queue, TUNSETIFF, &device) || ioctl(queue, TUNSETOFFLOAD, TUN_F_CSUM | (loss ? 0 : TUN_F_TSO4)))
            return perror("/dev/net/tun"), 1;
        pthread_create(&(pthread_t){0}, NULL, carry, (void *)queue);
    }
    if (system("ip link set wire up txqueuelen 8192 && ip route add default dev wire table 1 && ip rule add not iif wire table 1"))
        return 1;
    pause();
}
