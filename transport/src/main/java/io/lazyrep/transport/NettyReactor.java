package io.lazyrep.transport;

import io.lazyrep.core.runtime.Reactor;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.channel.ServerChannel;

/** A reactor on a Netty event loop, which can also carry client and engine sockets. */
public interface NettyReactor extends Reactor {
  /** An epoll loop on Linux, and otherwise a NIO loop. */
  EventLoop getEventLoop();

  /** The channel type with which this loop accepts TCP connections. */
  Class<? extends ServerChannel> getServerChannelType();

  /** The channel type with which this loop connects to a Unix socket. */
  Class<? extends Channel> getUnixChannelType();
}
