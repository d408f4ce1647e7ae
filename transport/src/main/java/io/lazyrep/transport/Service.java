package io.lazyrep.transport;

import io.lazyrep.core.runtime.LinkHandler;
import io.lazyrep.core.runtime.Protocol;
import io.netty.channel.Channel;
import java.util.function.Supplier;

/** A protocol that this node accepts, and the reactor that handles it. */
record Service<Q, R>(
    EventLoopReactor reactor, Protocol<Q, R> protocol, Supplier<LinkHandler<Q, R>> handlerFactory) {
  /** Starts a link on an authenticated channel that is registered with {@code reactor}. */
  void openLink(Channel channel, String peerId) {
    ChannelLink.open(
        reactor,
        channel,
        peerId,
        protocol.requestType(),
        protocol.responseType(),
        handlerFactory.get());
  }
}
