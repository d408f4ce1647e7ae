/* Preloaded into a node, it redirects connections to a proxy. If ROUTE_DIRECTORY/NODE_ID-PORT exists,
 * its size is the port that replaces PORT. NODE_ID is the last argument of the process. */
#define _GNU_SOURCE
#include <netinet/in.h>
#include <stdio.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static char node_id[64];

__attribute__((constructor)) static void read_node_id(int argument_count, char **arguments) {
  snprintf(node_id, sizeof node_id, "%s", arguments[argument_count - 1]);
}

int connect(int descriptor, const struct sockaddr *address, socklen_t length) {
  /* The port has the same offset in sockaddr_in. */
  struct sockaddr_in6 copy;
  if ((address->sa_family == AF_INET || address->sa_family == AF_INET6) && length <= sizeof copy) {
    char path[4096];
    struct stat route;
    memcpy(&copy, address, length);
    snprintf(path, sizeof path, "%s/%s-%d", ROUTE_DIRECTORY, node_id, ntohs(copy.sin6_port));
    if (stat(path, &route) == 0) {
      copy.sin6_port = htons(route.st_size);
      return syscall(SYS_connect, descriptor, &copy, length);
    }
  }
  return syscall(SYS_connect, descriptor, address, length);
}
