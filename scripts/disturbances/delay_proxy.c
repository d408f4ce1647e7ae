/* A loopback TCP proxy that delays each direction of a link, for kernels without netem.
 *
 *   delay_proxy DELAY_FILE LISTENER_DESCRIPTOR:TARGET_PORT...
 *
 * DELAY_FILE has two uint32 for each link: the delays to and from its target, in microseconds. */
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

enum { MAX_DESCRIPTORS = 16384, MAX_EVENTS = 128, SEND_RETRY_US = 500, IDLE_TIMEOUT_US = 500000 };

/* A length of 0 is the end of the stream. */
struct chunk { struct chunk *next; int64_t due_us; int length, offset; char data[]; };

/* A listener has a target_port. A connection has a peer, and the chunks that it has received. */
struct endpoint { int target_port, delay_index, peer; struct chunk *head, *tail; };

static struct endpoint endpoints[MAX_DESCRIPTORS];
static const volatile uint32_t *delays_us;
static int epoll_descriptor, max_descriptor;

static int64_t read_clock_us(void) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return now.tv_sec * 1000000L + now.tv_nsec / 1000;
}

static void add_endpoint(int descriptor, struct endpoint endpoint) {
  if (descriptor >= MAX_DESCRIPTORS) abort();
  endpoints[descriptor] = endpoint;
  if (descriptor > max_descriptor) max_descriptor = descriptor;
  fcntl(descriptor, F_SETFL, O_NONBLOCK);
  setsockopt(descriptor, IPPROTO_TCP, TCP_NODELAY, &(int){1}, sizeof(int));
  epoll_ctl(epoll_descriptor, EPOLL_CTL_ADD, descriptor, &(struct epoll_event){EPOLLIN, {.fd = descriptor}});
}

static void close_endpoint(int descriptor) {
  for (struct chunk *chunk = endpoints[descriptor].head, *next; chunk; chunk = next) {
    next = chunk->next;
    free(chunk);
  }
  endpoints[descriptor] = (struct endpoint){0};
  close(descriptor);
}

static void accept_connection(int listener) {
  int client = accept(listener, NULL, NULL);
  if (client < 0) return;
  int server = socket(AF_INET, SOCK_STREAM, 0), delay_index = endpoints[listener].delay_index;
  struct sockaddr_in address = {
      .sin_family = AF_INET, .sin_port = htons(endpoints[listener].target_port), .sin_addr = {htonl(INADDR_LOOPBACK)}};
  if (connect(server, (struct sockaddr *)&address, sizeof address)) {
    close(client);
    close(server);
    return;
  }
  add_endpoint(client, (struct endpoint){.delay_index = delay_index, .peer = server});
  add_endpoint(server, (struct endpoint){.delay_index = delay_index + 1, .peer = client});
}

static void receive_chunk(int descriptor) {
  static char buffer[1 << 17];
  struct endpoint *endpoint = &endpoints[descriptor];
  int length = read(descriptor, buffer, sizeof buffer);
  if (length < 0 && errno == EAGAIN) return;
  if (length <= 0) {
    length = 0;
    epoll_ctl(epoll_descriptor, EPOLL_CTL_DEL, descriptor, NULL);
  }
  struct chunk *chunk = malloc(sizeof *chunk + length);
  *chunk = (struct chunk){.due_us = read_clock_us() + delays_us[endpoint->delay_index], .length = length};
  memcpy(chunk->data, buffer, length);
  *(endpoint->head ? &endpoint->tail->next : &endpoint->head) = chunk;
  endpoint->tail = chunk;
}

/* Returns the microseconds until `descriptor` needs another call. */
static int64_t send_due_chunks(int descriptor, int64_t now_us) {
  struct endpoint *endpoint = &endpoints[descriptor];
  for (struct chunk *chunk; (chunk = endpoint->head);) {
    if (chunk->due_us > now_us) return chunk->due_us - now_us;
    int sent = send(endpoint->peer, chunk->data + chunk->offset, chunk->length - chunk->offset, MSG_NOSIGNAL);
    if (sent < 0 && errno == EAGAIN) return SEND_RETRY_US;
    if (sent <= 0) {
      close_endpoint(endpoint->peer);
      close_endpoint(descriptor);
    } else if ((chunk->offset += sent) == chunk->length) {
      endpoint->head = chunk->next;
      free(chunk);
    }
  }
  return IDLE_TIMEOUT_US;
}

int main(int argument_count, char **arguments) {
  int link_count = argument_count - 2;
  delays_us = mmap(NULL, 2 * sizeof *delays_us * link_count, PROT_READ, MAP_SHARED, open(arguments[1], O_RDONLY), 0);
  if (delays_us == MAP_FAILED) return perror(arguments[1]), 1;
  epoll_descriptor = epoll_create1(0);
  for (int index = 0, listener, target_port; index < link_count; index++) {
    sscanf(arguments[index + 2], "%d:%d", &listener, &target_port);
    add_endpoint(listener, (struct endpoint){.target_port = target_port, .delay_index = 2 * index});
  }
  for (;;) {
    int64_t timeout_us = IDLE_TIMEOUT_US, now_us = read_clock_us();
    for (int descriptor = 0; descriptor <= max_descriptor; descriptor++) {
      int64_t remaining_us = send_due_chunks(descriptor, now_us);
      if (remaining_us < timeout_us) timeout_us = remaining_us;
    }
    struct epoll_event events[MAX_EVENTS];
    int event_count = epoll_pwait2(epoll_descriptor, events, MAX_EVENTS, &(struct timespec){0, timeout_us * 1000}, NULL);
    for (int index = 0; index < event_count; index++) {
      int descriptor = events[index].data.fd;
      if (endpoints[descriptor].target_port) accept_connection(descriptor);
      else receive_chunk(descriptor);
    }
  }
}
